// The narrow part of a client's link: its loss, MTU, rate and queue. It reads no clock.
#pragma once

#include "model/impairments.h"
#include "swarm/packet.h"
#include "swarm/setup.h"

namespace tessera::swarm {

// At 200 Mbit/s, the longest train takes 2.7 ms.
inline constexpr Duration kLongestTrain = 3ms;
inline constexpr size_t kMostInTrain = 64;  // The kernel's limit for one send.

// The IP and UDP headers of a datagram to or from this address.
inline size_t header_bytes(const wire::Endpoint& remote) { return wire::is_ipv4(remote) ? 28 : 48; }

// One direction of a link.
class Lane {
 public:
  Lane(const LinkSpec& spec, Direction direction, SmallDice dice, Counters& counters);

  // When the last bit of an IP packet that enters at `at` comes out; kNever if it does not.
  // Packets must be offered in the order in which they enter.
  Instant carry(size_t ip_bytes, Instant at) {
    if (ip_bytes > mtu_ || (loss_.possible() && loss_.happens(dice_.roll()))) {
      ++counters_.lost;
      return kNever;
    }
    const Instant exit = line_.carry(ip_bytes, at);
    if (exit == kNever) ++counters_.queue_drops;
    return exit;
  }
  // Calls `take(part, exit)` for each run of a train's datagrams that comes out. A run leaves with
  // its last bit, so it is cut where it would hold its first datagram back for too long.
  template <class Take>
  void carry_train(ByteView train, size_t stride, size_t headers, Instant at, Take take) {
    size_t begin = 0;
    Instant first_exit = kNever;
    Instant last_exit = kNever;
    for (size_t offset = 0; offset < train.size(); offset += stride) {
      const Instant exit = carry(headers + std::min(stride, train.size() - offset), at);
      if (first_exit != kNever &&
          (exit > first_exit + kLongestTrain || offset - begin == kMostInTrain * stride)) {
        take(train.subspan(begin, offset - begin), last_exit);
        first_exit = kNever;
      }
      if (first_exit == kNever) {
        begin = offset;
        first_exit = exit;
      }
      last_exit = exit;
    }
    if (first_exit != kNever) take(train.subspan(begin), last_exit);
  }
  Duration time_for(size_t ip_bytes) const { return line_.time_for(ip_bytes); }

 private:
  size_t mtu_;
  Chance loss_;
  model::Bottleneck line_;
  SmallDice dice_;
  Counters& counters_;
};

// A lane with the trains that wait for it. Each datagram's fate is worked out when it reaches the
// front, so a train needs no state for each of its datagrams.
class LinkQueue {
 public:
  LinkQueue(const Lane& lane, PacketPool& pool) : lane_(lane), pool_(pool) {}

  // Takes over a train that enters at packet->at.
  void push(Packet* packet);
  // When the next datagram comes out; kNever if none waits.
  Instant next_exit() const { return exit_; }
  // When the rest of that datagram's train is out, at the latest.
  Instant train_exit() const;

  // Calls `take(path, datagram, exit)` for each datagram that is out by `now`. A run of pieces
  // goes to `take_run(path, pieces)` instead, unless that returns false.
  template <class Take, class TakeRun>
  void deliver(Instant now, Take take, TakeRun take_run) {
    wire::DatagramBuffer buffer;
    while (exit_ <= now) {
      Packet& packet = *front_;
      const Run run = next_run(now);
      bool taken = false;
      if (packet.is_run) {
        transfer::Pieces pieces = packet.pieces(run.offset, run.count);
        pieces.first = run.first;
        pieces.last = run.first + (run.count - 1) * run.gap;
        taken = take_run(packet.path, pieces);
      }
      for (uint32_t i = 0; i < run.count && !taken; ++i)
        take(packet.path, packet.read(run.offset + i * packet.stride, buffer),
             run.first + i * run.gap);
      find_next();
    }
  }

 private:
  struct Run {
    uint32_t offset = 0;
    uint32_t count = 0;
    Instant first;
    Duration gap{};
  };

  Run next_run(Instant now);
  void find_next();

  Lane lane_;
  PacketPool& pool_;
  Packet* front_ = nullptr;
  Packet* back_ = nullptr;
  uint32_t offset_ = 0;   // in front_, of the datagram that comes out next
  uint32_t headers_ = 0;  // header_bytes() of front_
  Instant exit_ = kNever;
};

}  // namespace tessera::swarm
