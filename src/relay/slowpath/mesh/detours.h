// Takes a restart's inquiries and testimonies round dead links.
//
// 1. The sender gives one to a few peers that it hears.
// 2. A relay hands it to its target. Only if that link falters does it also give it to a few peers.
// 3. It ends after kMostHops relays, whether or not they remember it.
// 4. What a relay gives out has a rate, which is divided among the targets, so that a dead one
//    takes nothing from the others. What is over it is dropped: the asker repeats until answered.
//
// So a relay sends at most 4 * kRate datagrams a second after a first burst, and one for each that
// it hands over, whatever the size of the roster and whatever its peers send.
#pragma once

#include <boost/circular_buffer.hpp>

#include "slowpath/mesh/mesh.h"
#include "wire/messages.h"

namespace tessera::slowpath {

class Detours {
 public:
  // Enough for the two ends of a line of 12 relays.
  static constexpr uint8_t kMostHops = 10;
  // Every way there is on a roster of eight. On a larger one they are drawn anew for each try.
  static constexpr size_t kMostWays = 6;
  // Datagrams a second in each lane. On a roster of eight a target has 43 of them, and an inquiry
  // every 150 ms by six ways takes 40.
  static constexpr double kRate = 300;

  Detours(Context& context, Mesh& mesh) : context_(context), mesh_(mesh) {}

  template <class Message>
  void send(Peer& to, const Message& message, Instant now) {
    wire::DatagramBuffer buffer;
    const wire::Detour detour{to.id, to.channel().seal(buffer, message)};
    const Lane lane = Message::kType == wire::Type::inquiry ? Lane::asking : Lane::answering;
    is_new(detour);
    for (Peer* way : take_ways(to, to, lane, now)) way->channel().send(detour);
  }
  void pass_on(wire::LongDetour passed, const Peer& from, Instant now);
  // True for the first copy, as long as it is among the last thousand detours.
  bool is_new(const wire::Detour& detour);

 private:
  // Each has its own rate, so that neither its own questions nor other relays' hold up an answer.
  // An answer ends a question's repeats, so a mesh that is full of questions still clears.
  enum class Lane : uint8_t { asking, answering, passing_questions, passing_answers };
  using Ways = wire::List<Peer*, wire::kMaxRelays>;

  // None if the lane is full.
  Ways take_ways(const Peer& to, const Peer& from, Lane lane, Instant now);

  Context& context_;
  Mesh& mesh_;
  std::map<std::pair<wire::RelayId, Lane>, transfer::Pacer> pacers_;
  boost::circular_buffer<uint64_t> seen_{1024};
};

}  // namespace tessera::slowpath
