// Where a rehearsal takes place: its clock, its threads and its network. The swarm, the attackers
// and the timeline use no others, so they run unchanged on this host or in virtual time.
#pragma once

#include <functional>

#include "swarm/packet.h"

namespace tessera::swarm {

class Log;

struct Port {
  wire::Endpoint endpoint{};
  uint32_t socket = 0;
};

// Many local UDP ports, for one worker.
class Ports {
 public:
  virtual ~Ports() = default;

  // A port that this address has not had before. Its packets carry `owner` and `local`.
  virtual Port open(const wire::Endpoint& address, uint32_t owner, uint16_t local) = 0;
  virtual void close(const Port& port) = 0;

  // For a reader that has no links of its own, and uses each packet at once. From now on, it may be
  // given only the start of each train: its first datagram at least.
  virtual void skim() = 0;
  // `take` must give each packet back to the pool. False if more may be waiting.
  virtual bool drain(const std::function<void(Packet*)>& take) = 0;

  // Copies the datagrams; they leave with the next flush() at the latest.
  virtual void send_train(const Port& from, const wire::Endpoint& to, ByteView train,
                          size_t stride) = 0;
  void send(const Port& from, const wire::Endpoint& to, ByteView datagram) {
    send_train(from, to, datagram, datagram.size());
  }
  virtual void flush() = 0;
  // Takes over a packet that is to reach its remote end at `packet->at`. False if these ports can
  // only send at once, and the caller must keep it until then.
  virtual bool send_later(const Port& /*from*/, Packet* /*packet*/) { return false; }

  // Gives a packet, as it is, to another worker's ports of the same venue.
  virtual void hand_over(Ports& to, Packet* packet) = 0;
  // A list of those, with the oldest first.
  virtual Packet* take_handed() = 0;

  // Trains that were dropped because a socket was full, in either direction.
  virtual uint64_t drops() const = 0;
};

// Sends in anyone's name, and reads no reply. For one worker.
class Spoofer {
 public:
  virtual ~Spoofer() = default;
  // With port 0, the source has a port that nobody listens on. False if nothing was sent.
  virtual bool send_train(const wire::Endpoint& source, const wire::Endpoint& to, ByteView train,
                          size_t stride) = 0;
};

// On this host, a worker's steps are this far apart.
inline constexpr Duration kTick = 500us;

// A thread that steps a piece of work, and runs the orders of other threads between steps.
class Worker {
 public:
  // Returns when it next has something to do besides reading its ports, or kAtOnce.
  using Step = std::function<Instant()>;
  static constexpr Instant kAtOnce = kLongAgo;

  virtual ~Worker() = default;

  virtual PacketPool& pool() = 0;
  // Call at most one of the two, once, and before start(). What they return lasts as long as this.
  // With `only`, every port is on that address, and no other address is listened on.
  virtual Ports& make_ports(std::optional<wire::Endpoint> only) = 0;
  virtual Spoofer& make_spoofer() = 0;

  // Call stop() before destroying anything that `step` uses.
  virtual void start(Step step) = 0;
  virtual void post(std::function<void()> order) = 0;
  // Runs the order and waits for it. After stop(), it runs on the caller's thread.
  virtual void call(const std::function<void()>& order) = 0;
  virtual void stop() = 0;
  // The processor time that the thread has used.
  virtual Duration cpu() = 0;
};

// Work beside the timeline, which it must not hold up.
class Errand {
 public:
  // It is called at once, and then at each time that it returns, until that is kNever.
  using Step = std::function<Instant()>;

  virtual ~Errand() = default;
  // No further step is taken. Throws what one has thrown.
  virtual void finish() = 0;
};

class Venue {
 public:
  virtual ~Venue() = default;

  virtual bool is_virtual() const = 0;
  // No packet between two workers may take effect sooner than this after it was sent.
  virtual Duration least_delay() const { return {}; }
  virtual Instant now() const = 0;
  virtual WallTime wall() const = 0;
  // A secret that nobody can foresee; in virtual time, one from these dice.
  virtual wire::Seed secret(SmallDice& dice) const = 0;
  // In virtual time no code takes any time, but for what a worker charges. now() is later by that
  // until take_charges(), which returns the sum.
  virtual void charge(Duration /*cost*/) {}
  virtual Duration take_charges() { return {}; }

  // Any thread may call those above. The rest is for the timeline and its errands.
  // How many workers can be busy at once. In virtual time it does not depend on the host.
  virtual unsigned cores() const = 0;
  // Not for an errand.
  virtual void sleep_until(Instant time) = 0;
  void sleep_for(Duration time) { sleep_until(now() + time); }
  // What a step or an order throws goes to `log`, or comes out of sleep_until().
  virtual std::unique_ptr<Worker> make_worker(Log& log) = 0;
  virtual std::unique_ptr<Errand> start_errand(Errand::Step step) = 0;
};

// Its monotonic clock, its threads, and the sockets of the calling thread's network namespace.
Venue& this_host();

}  // namespace tessera::swarm
