// Upkeep rides on polls: a renewal, a question or a report that can wait for the next poll is
// appended to it, and costs neither side a datagram.
//
// 1. A rider is a type, a size and a message, which means what it would in a datagram of its own.
// 2. Only the types below may ride, each once, so a poll is bounded work.
// 3. A relay that takes riders says so in each reply, by its counter. One that does not would drop
//    the poll, so a poll that repeats a lost one has none, but for a rare Call.
#pragma once

#include "wire/channel.h"

namespace tessera::wire {

inline constexpr std::array kRiderTypes{
    Type::subscribe, Type::forecast, Type::ask_next_roster, Type::ask_neighbours, Type::hold_lanes,
    Type::report,    Type::call,     Type::alive,           Type::ask_survey};
// Of all riders together. One that finds no room goes in a datagram of its own.
inline constexpr size_t kMostRiderBytes = 256;

// With no riders it is a Poll.
struct Upkeep {
  static constexpr Type kType = Type::poll;
  Poll poll;
  ByteView riders;
  TESSERA_FIELDS(poll, riders)
};

// Of the reply from a relay that takes riders. Any other matches it once in four billion.
constexpr uint32_t inviting_counter(uint64_t nonce) {
  return static_cast<uint32_t>(nonce ^ nonce >> 32);
}

struct Rider {
  Type type{};
  ByteView message;
};
using Riders = List<Rider, kRiderTypes.size()>;

// Nothing if they break the rules.
inline std::optional<Riders> parse_riders(ByteView bytes) {
  if (bytes.size() > kMostRiderBytes) return std::nullopt;
  Riders riders;
  for (Reader in(bytes); !in.rest().empty();) {
    const auto type = in.get<Type>();
    const ByteView message = in.take(in.get<uint8_t>());
    if (!in.ok() || std::ranges::count(kRiderTypes, type) == 0 ||
        std::ranges::count(riders, type, &Rider::type) > 0)
      return std::nullopt;
    riders.push_back({type, message});
  }
  return riders;
}

// Of a sealed poll.
inline Riders riders_of(ByteView datagram) {
  const std::optional<Sealed> sealed = Sealed::split(datagram);
  const std::optional<Upkeep> upkeep = sealed ? parse<Upkeep>(sealed->payload) : std::nullopt;
  return upkeep ? parse_riders(upkeep->riders).value_or(Riders{}) : Riders{};
}

// The riders that wait for the next poll on one path.
class WaitingRiders {
 public:
  // It replaces one of its type. False if there is no room.
  template <class Message>
  bool add(const Message& message) {
    static_assert(std::ranges::count(kRiderTypes, Message::kType) == 1);
    remove(Message::kType);
    DatagramBuffer buffer;
    Writer out(buffer);
    encode(out, message);
    const ByteView body = out.written();
    if (bytes_.size() + kHeadBytes + body.size() > bytes_.capacity()) return false;
    bytes_.push_back(static_cast<uint8_t>(Message::kType));
    bytes_.push_back(static_cast<uint8_t>(body.size()));
    std::ranges::copy(body, std::back_inserter(bytes_));
    return true;
  }
  // Each in a datagram of its own.
  void send_apart(Channel& channel) {
    for (const Rider& rider : parse_riders(bytes()).value_or(Riders{}))
      channel.send(rider.message, rider.type);
    clear();
  }
  void remove(Type type) {
    for (auto at = bytes_.begin(); at != bytes_.end();) {
      const auto next = at + kHeadBytes + at[1];
      at = Type{at[0]} == type ? bytes_.erase(at, next) : next;
    }
  }
  void clear() { bytes_.clear(); }
  ByteView bytes() const { return {bytes_.data(), bytes_.size()}; }

 private:
  static constexpr uint8_t kHeadBytes = 2;
  List<uint8_t, kMostRiderBytes> bytes_;
};

}  // namespace tessera::wire
