// One thread's clients, with their links, ports and timers. It shares no lock with other shards
// on the way of a datagram.
//
// Towards a client, a train meets its fate, flies for the path's delay, and then queues for the
// client's downlink. From a client, a datagram queues for the uplink, meets its fate, and flies.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <queue>

#include "swarm/interceptor.h"
#include "swarm/link.h"
#include "swarm/occupant.h"
#include "swarm/ports.h"

namespace tessera::swarm {

class Shard {
 public:
  // With `only`, all clients have that address.
  Shard(Commons& commons, std::optional<wire::Endpoint> only);

  // Clients are known here by the order in which they were added.
  void add(ClientId id, bool is_process);
  // Touches the memory that its links are likely to need.
  void reserve();

  // Reads the sockets, then does some of what is due. False if more is due.
  bool step();

  void start(uint32_t index, Instant at);
  void submit(uint32_t index, ledger::BlockPtr block, client::SubmitOptions options);
  void send_ahead(std::span<const LooseTx> transactions);
  void set_fates(Fates fates) { fates_ = std::move(fates); }
  void cut(uint32_t index, Cut cut) { stations_[index].cut = cut; }
  void rebind(uint32_t index);
  void end_processes();

  size_t unadmitted() const;
  size_t unsent_transactions() const;
  std::vector<wire::Endpoint> endpoints() const;
  void add_counters(Counters& total) const;
  LagHistogram take_lag() { return std::exchange(lag_, {}); }

 private:
  struct Station final : wire::Outbox {
    Station(Shard& its_shard, ClientId its_id, const ClientSpec& its_spec, bool process);
    void send_train(const wire::Path& path, ByteView train, size_t stride) override;
    client::Client* client() const { return occupant ? occupant->client() : nullptr; }

    // With thousands of stations, each datagram finds its own out of the cache. So all that a
    // datagram needs is held here, next to each other, and not looked up in `spec`.
    Shard& shard;
    std::unique_ptr<Occupant> occupant;
    Instant timer = kNever;  // when the occupant wants advance()
    uint64_t reachable;
    ClientId id;
    uint32_t index;
    Cut cut = Cut::none;
    bool capped;
    bool is_process;
    bool started = false;
    boost::container::small_vector<Duration, 8> delays;  // by relay
    LinkQueue downlink;
    Lane uplink;
    boost::container::small_vector<Port, 2> ports;

    const ClientSpec& spec;
    Interceptor interceptor;
  };

  struct Alarm {
    Instant wake = kNever;  // the station's entry in wakes_; any other is out of date
    Instant streams_until = kLongAgo;
    bool ready = false;  // it is in ready_
  };

  // Earliest first; among equals, the first pushed.
  template <class Item>
  class Agenda {
   public:
    void push(Instant due, Item item) { heap_.push({due, pushed_++, item}); }
    Instant next() const { return heap_.empty() ? kNever : heap_.top().due; }
    Item pop() {
      const Item item = heap_.top().item;
      heap_.pop();
      return item;
    }

   private:
    struct Entry {
      Instant due;
      uint64_t order;
      Item item;
      bool operator<(const Entry& other) const {
        return std::tie(due, order) > std::tie(other.due, other.order);
      }
    };
    std::priority_queue<Entry> heap_;
    uint64_t pushed_ = 0;
  };

  std::optional<uint32_t> relay_at(const wire::Endpoint& remote) const;
  bool move_packets();
  void arrive(Packet* packet);
  void depart(Station& station, const wire::Path& path, ByteView datagram);
  Packet* travel(Station& station, Packet* packet, Direction direction);
  Packet* replace(Packet* packet, ByteView with);
  void transmit(Packet* packet);
  void enter_downlink(Station& station, Packet* packet);
  void deliver(Station& station);
  void run(Station& station);
  void set_alarm(uint32_t index, Instant at);
  void make_ready(uint32_t index);
  void wake_at(Station& station, Instant at);
  void advance_soon(Station& station);

  Commons& commons_;
  std::vector<std::pair<wire::Endpoint, uint32_t>> relays_;
  Counters counters_;
  LagHistogram lag_;
  PacketPool pool_;
  Ports ports_;
  AnnouncementCache announcements_;
  std::deque<Station> stations_;
  Fates fates_;
  Agenda<Packet*> inbound_;
  Agenda<Packet*> outbound_;
  Agenda<uint32_t> wakes_;
  std::vector<Alarm> alarms_;  // by station
  std::deque<uint32_t> ready_;
  Instant now_;
};

}  // namespace tessera::swarm
