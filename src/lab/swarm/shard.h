// One thread's clients, with their links, ports and timers. It shares no lock with other shards
// on the way of a datagram.
//
// Towards a client, a train meets its fate, flies for the path's delay, and then queues for the
// client's downlink. From a client, a datagram queues for the uplink, meets its fate, and flies.
// Between two clients, a train queues for the sender's uplink, and the receiver's shard does the
// rest. It gets there through that shard's ports, at once and stamped with the time at which it
// will leave the uplink. So it does to a client on another host, by Ports::send_later().
//
// In virtual time each client has a processor of its own. What it sends and records is later by
// what it has been charged, and it reads nothing more until then.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>

#include "swarm/hosted_client.h"
#include "swarm/interceptor.h"
#include "swarm/lag_meter.h"
#include "swarm/last_mile.h"
#include "swarm/process_ports.h"
#include "swarm/timer_heap.h"

namespace tessera::swarm {

class Shard {
 public:
  // With `only`, all clients have that address. The worker must outlive it.
  Shard(SharedState& shared, Worker& worker, std::optional<wire::Endpoint> only);

  // Clients are known here by the order in which they were added.
  void add(ClientId id, bool is_process);
  // Touches the memory that its links are likely to need.
  void reserve();

  // Reads the sockets, then does some of what is due. It is a Worker::Step.
  Instant step();

  void start(uint32_t index, Instant at);
  void submit(uint32_t index, ledger::BlockPtr block, client::SubmitOptions options);
  // `of` is the block that they travel ahead of, if any.
  void send_ahead(std::span<const LooseTx> transactions, const KnownBlock* of = nullptr,
                  const PartOfBlock& part = {});
  void set_fates(Fates fates) { fates_ = std::move(fates); }
  void cut(uint32_t index, Cut cut) { stations_[index].cut = cut; }
  void rebind(uint32_t index);
  void end_processes();

  // Null until it has started.
  const HostedClient* hosted(uint32_t index) const { return stations_[index].hosted.get(); }
  size_t unadmitted() const;
  size_t unsent_transactions() const;
  std::vector<wire::Endpoint> endpoints() const;
  void add_counters(Counters& total) const;
  LagHistogram take_lag() { return lag_.take(); }

 private:
  struct Station final : wire::Outbox {
    Station(Shard& its_shard, ClientId its_id, const ClientSpec& its_spec, bool process);
    void send_train(const wire::Path& path, ByteView train, size_t stride) override;
    std::vector<wire::Endpoint> locals() const;
    client::JoinedClient* client() const { return hosted ? hosted->client() : nullptr; }

    // With thousands of stations, each datagram finds its own out of the cache. So all that a
    // datagram needs is held here, next to each other, and not looked up in `spec`.
    Shard& shard;
    std::unique_ptr<HostedClient> hosted;
    Instant timer = kNever;         // when its client wants advance()
    Instant busy_until = kLongAgo;  // with what it has been charged
    uint64_t reachable;
    ClientId id;
    uint32_t index;
    uint32_t opened = 0;  // ports, so far
    Cut cut = Cut::none;
    bool capped;
    bool is_process;
    bool started = false;
    boost::container::small_vector<Duration, 8> delays;  // by relay
    LinkQueue downlink;
    Lane uplink;
    boost::container::small_vector<Port, 2>
        ports;  // by address; then hidden ones, or the serving port

    const ClientSpec& spec;
    Interceptor interceptor;
    std::unique_ptr<ProcessPorts> process_ports;  // until its process starts
  };

  struct Alarm {
    Instant wake = kNever;  // the station's entry in wakes_; any other is out of date
    Instant urgent_until = kLongAgo;
    bool ready = false;  // it is in ready_
  };

  static uint32_t address_number(const Station& station, uint16_t local);
  Port open_port(Station& station, const wire::Endpoint& address, uint16_t local);
  bool move_packets();
  template <class Call>
  void in_client(Station& station, Call call);
  void note_lag(Instant due);
  void send(Station& station, const wire::Path& path, ByteView train, size_t stride);
  void arrive(Packet* packet);
  void read_inbox();
  void send_to_relay(Station& station, const wire::Path& path, Peer relay, ByteView datagram);
  void send_to_neighbour(Station& station, const wire::Path& path, ByteView train, size_t stride);
  void leave_uplink(Station& station, const wire::Path& path, ByteView train, size_t stride,
                    Instant exit);
  Packet* fold(ByteView train, size_t stride);
  void answer_with_replay(Station& station, Packet* packet);
  Duration delay_of(const Station& station, Peer peer) const;
  Packet* travel(Station& station, Packet* packet, Direction direction);
  Packet* replace(Packet* packet, ByteView with);
  void depart(Packet* packet);
  void transmit(Packet* packet);
  void enter_downlink(Station& station, Packet* packet);
  void deliver(Station& station);
  void run(Station& station);
  void set_alarm(uint32_t index, Instant at);
  void make_ready(uint32_t index);
  void wake_at(Station& station, Instant at);
  void advance_soon(Station& station);

  SharedState& shared_;
  Venue& venue_;
  bool real_;  // It has a lag, and no charges.
  Duration least_delay_;
  Peers peers_;
  Counters counters_;
  LagMeter lag_;
  PacketPool& pool_;
  Ports& ports_;
  SharedChecks announcements_;
  std::deque<Station> stations_;
  Fates fates_;
  TimerHeap<Packet*> inbound_;
  TimerHeap<Packet*> outbound_;
  TimerHeap<uint32_t> wakes_;
  std::vector<Alarm> alarms_;  // by station
  TimerHeap<uint32_t> ready_;
  Instant now_;
  Instant sent_at_;  // of the train in hand
};

}  // namespace tessera::swarm
