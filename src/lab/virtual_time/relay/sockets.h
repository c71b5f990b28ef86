// A virtual relay's UDP sockets, and the port that they send through.
#pragma once

#include "net/send_crew.h"
#include "swarm/last_mile.h"
#include "swarm/timer_heap.h"
#include "virtual_time/relay/threads.h"

namespace tessera::virtual_time {

// Linux doubles what it is asked for.
inline constexpr size_t kSocketBytes = 2 * size_t{net::SocketOptions{}.buffer_bytes};

// What waits in one socket, or in those of one queue at all of a relay's addresses.
class ReceiveQueue {
 public:
  // As many as net::Receiver reads at once.
  static constexpr size_t kBatch = 64;

  explicit ReceiveQueue(Part& machine) : machine_(machine) {}
  ReceiveQueue(const ReceiveQueue&) = delete;
  ~ReceiveQueue();

  // False if the socket is full. The kernel has done with it at `ready`.
  bool push(const wire::Path& path, ByteView datagram, Instant ready);
  bool empty() const { return waiting_.empty(); }

  // Calls `take(path, datagram, arrived)` for a batch, and returns its size.
  template <class Take>
  size_t read(Take take) {
    const size_t count = std::min(waiting_.size(), kBatch);
    if (count > 0) machine_.charge(model::cost::kRelayRead + count * model::cost::kRelayReceive);
    for (size_t i = 0; i < count; ++i) {
      Packet* packet = pop();
      take(packet->path, packet->bytes(), packet->at);
      machine_.pool().give_back(packet);
    }
    return count;
  }

  // Each is woken by each datagram. Their process must take them out when it ends.
  std::vector<Thread*> readers;

 private:
  Packet* pop();

  Part& machine_;
  std::deque<Packet*> waiting_;
  size_t bytes_ = 0;
};

// The real lab's port: a queue of 100 ms before a limit on bytes sent, and then a limit on packets
// in both directions together.
class RelayPort {
 public:
  // Sockets that share a send buffer. What they send stays in it until it has left the port.
  struct SendBuffer {
    size_t bytes = 0;
    uint64_t failures = 0;

    bool full() const { return bytes >= kSocketBytes; }
  };
  enum class WhenFull : uint8_t { drop, wait };

  // Path::local indexes `addresses`. The references must outlive it.
  class Outbox final : public wire::Outbox {
   public:
    Outbox(RelayPort& port, const std::vector<wire::Endpoint>& addresses, uint32_t buffer,
           WhenFull when_full = WhenFull::drop)
        : port_(port), addresses_(addresses), buffer_(buffer), when_full_(when_full) {}

    void send_train(const wire::Path& path, ByteView train, size_t stride) override;
    // Another thread has paid for it, and is done at `at`.
    void send_at(Instant at, const wire::Path& path, ByteView train, size_t stride);
    // One that waits must look at this before each turn.
    const SendBuffer& buffer() const { return port_.buffers_[buffer_]; }

   private:
    RelayPort& port_;
    const std::vector<wire::Endpoint>& addresses_;
    uint32_t buffer_;
    WhenFull when_full_;
  };

  // 0 is no limit.
  RelayPort(Part& machine, double mbit, double packets_per_s, size_t send_buffers);

  // Whether a datagram that arrives now gets in.
  bool lets_in() { return !policer_ || policer_->passes(1, machine_.now()); }
  Instant next_event() const { return std::min(entering_.next(), next_exit()); }
  Instant next_exit() const { return queue_.empty() ? kNever : queue_.front().packet->at; }
  // Moves one packet on.
  void step();

 private:
  struct Departure {
    Packet* packet;
    wire::Endpoint from;
    uint32_t buffer;
  };
  void enter(const Departure& sent);
  void leave(const Departure& sent);

  Part& machine_;
  swarm::Counters counters_;
  swarm::Lane line_;
  std::optional<model::Policer> policer_;
  std::vector<SendBuffer> buffers_;
  swarm::TimerHeap<Departure> entering_;
  std::deque<Departure> queue_;
};

// net::SendCrew. Its threads do nothing else, so each is only the time at which it will be free.
class CrewOutbox final : public wire::Crew {
 public:
  CrewOutbox(Part& machine, const RelayPort::Outbox& outbox, unsigned threads, Duration& busy)
      : machine_(machine), outbox_(outbox), free_at_(threads, kLongAgo), busy_(busy) {}

  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  void send_made(const wire::Path& path, Maker make) override;
  void flush() { own_left_ = net::SendCrew::kOwnSends; }
  const RelayPort::SendBuffer& buffer() const { return outbox_.buffer(); }

 private:
  Part& machine_;
  RelayPort::Outbox outbox_;
  std::vector<Instant> free_at_;
  Duration& busy_;
  size_t own_left_ = net::SendCrew::kOwnSends;
  bool copies_ = true;  // What is sent now is the caller's, and not a maker's.
};

}  // namespace tessera::virtual_time
