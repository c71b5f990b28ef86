// A conservative parallel simulation. journal/virtual-time.md has the reasons and the figures.
//
// 1. The world is divided into parts, which affect each other only by packets.
// 2. No packet takes effect sooner than the least delay after it was sent. So time goes in windows
//    no longer than that, in each of which the parts run side by side.
// 3. A part reads its packets at the start of the next window, in the order of their senders.
// 4. The division depends on the scenario alone. With rule 3, a run is therefore the same on any
//    number of threads, as long as nothing that parts share changes what they do.
//
// One thread drives the engine. Between its calls no part runs, and it may touch any of them.
#pragma once

#include "swarm/address_book.h"
#include "virtual_time/crew.h"

namespace tessera::virtual_time {

using swarm::Packet;

class Engine;

class Part {
 public:
  explicit Part(Engine& engine) : engine_(engine) {}
  virtual ~Part() = default;

  // The part that the calling thread is running, or null.
  static Part* running();
  // The time of the event in hand, and what has been charged for it so far.
  Instant now() const { return now_ + charged_; }
  void charge(Duration cost) { charged_ += cost; }
  Duration take_charges() { return std::exchange(charged_, {}); }

  swarm::PacketPool& pool() { return pool_; }
  // It is given to `to` as it is.
  void hand_over(Part& to, Packet* packet);
  // It is given to whichever part listens at `to`, if any, as from `from`. See take_destination().
  void send(const wire::Endpoint& from, const wire::Endpoint& to, Packet* packet);

  // Has it run in the next window. For the driving thread.
  void wake() { due_ = kLongAgo; }

 protected:
  // Takes over each packet of the last window, before run().
  virtual void receive(Packet* packet) = 0;
  // Does all that is due before `end`, and returns when more is.
  virtual Instant run(Instant end) = 0;
  // Goes on to an event. One that is overdue happens now.
  Instant advance_to(Instant time) { return now_ = std::max(now_, time); }

  Engine& engine_;

 private:
  friend class Engine;
  void run_window(Instant begin, Instant end);

  std::array<swarm::PacketStack, 2> inboxes_;  // one is filled while the other is read
  swarm::PacketPool pool_;
  std::vector<Packet*> mail_;
  Instant now_;
  Instant due_ = kLongAgo;
  Duration charged_{};
  Duration host_time_{};  // that its recent windows took
  std::exception_ptr failure_;
  uint16_t number_ = 0;
};

// The `owner` of a packet from Part::send(), until its receiver knows better.
inline constexpr uint32_t kNoOwner = UINT32_MAX;
// Where it was sent to. This clears that from its path.
wire::Endpoint take_destination(Packet& packet);

class Engine {
 public:
  Engine(Duration least_delay, unsigned threads);

  Duration least_delay() const { return least_delay_; }
  Instant now() const { return now_; }
  // Throws what a part has thrown.
  void run_until(Instant time);

  // It lasts as long as the engine, since others may hold its packets.
  template <class Kind, class... Arguments>
  Kind& add(Arguments&&... arguments) {
    auto part = std::make_unique<Kind>(*this, std::forward<Arguments>(arguments)...);
    part->number_ = parts_.size();
    return static_cast<Kind&>(*parts_.emplace_back(std::move(part)));
  }
  void listen(const wire::Endpoint& endpoint, Part& part) { listeners_[endpoint] = &part; }

  // A part may also have every kPortStride-th port number, from the one returned on, at all
  // addresses. So it opens ports with no table that others read. Throws InputError if none is left.
  static constexpr uint16_t kPortStride = 256;
  static constexpr uint16_t kFirstPort = 1024;
  uint16_t give_ports(Part& part);

 private:
  friend class Part;
  Part* listener_at(const wire::Endpoint& endpoint) const;
  void run_window();

  Duration least_delay_;
  Instant now_{1000h};  // as if the machines had long been up
  Instant window_end_;
  size_t filling_ = 0;  // which inbox of each part
  std::vector<std::unique_ptr<Part>> parts_;
  swarm::ByEndpoint<Part*> listeners_;
  std::vector<Part*> port_holders_;
  std::vector<Part*> active_;
  Crew crew_;
};

}  // namespace tessera::virtual_time
