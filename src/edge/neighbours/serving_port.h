// The door of a serving client: who may use the port, and how much may leave it.
//
// It holds nothing for a sender until that has proven its address, and answers an unproven one with
// no more bytes than it sent. A session's secret follows from its holder's address and the time, so
// using it is that proof. Checks go from cheapest to dearest: type, age, MAC, share.
#pragma once

#include "transfer/serve/pacer.h"
#include "wire/neighbour_messages.h"
#include "wire/networks.h"
#include "wire/recent_seals.h"

namespace tessera::neighbours {

class ServingPort final : public wire::Outbox {
 public:
  ServingPort(wire::Outbox& outbox, double mbit, const wire::Secret& secret);

  // False if it is dropped.
  bool on_greet(const wire::Path& path, ByteView payload, Instant now);
  // The way back to the sender, if it has proven its address. What is sent on it counts against
  // the rate cap.
  std::optional<wire::Channel> open(const wire::Path& path, const wire::Sealed& sealed,
                                    Instant now);

  // Runs `answer` unless the sender's network, or all of them together, have had their share of
  // replies other than block data. Those take half of the cap at most, and one network an eighth.
  template <class Answer>
  void ration(const wire::Path& path, Instant now, Answer answer) {
    Instant& spent_to = spent_to_[hash(wire::network_of(path.remote)) % spent_to_.size()];
    if (spent_to > now + kBurst || all_spent_to_ > now + 2 * kBurst) return;
    const uint64_t before = sent_bytes_;
    answer();
    const Duration time = cap_.time_for(sent_bytes_ - before + kBytesOfAQuestion);
    spent_to = std::max(spent_to, now) + 8 * time;
    all_spent_to_ = std::max(all_spent_to_, now) + 2 * time;
  }

  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  // The time as of which sending is charged.
  void set_time(Instant now) { now_ = now; }

  const transfer::Pacer& cap() const { return cap_; }
  uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  static constexpr Duration kBurst = 500ms;
  // What reading one costs the client, as bytes of a reply.
  static constexpr size_t kBytesOfAQuestion = 200;

  uint64_t hash(uint64_t word) const { return wire::SipHash(secret_).add(word).finish(8); }
  wire::Secret secret_for(const wire::Endpoint& address, uint64_t tick) const;

  wire::Outbox& outbox_;
  wire::Secret secret_;
  transfer::Pacer cap_;
  transfer::Pacer greetings_;
  std::array<Instant, 256> spent_to_;  // by a keyed hash of the network
  Instant all_spent_to_ = kLongAgo;
  Instant now_ = kLongAgo;
  uint64_t sent_bytes_ = 0;
  wire::RecentSeals recent_;
};

}  // namespace tessera::neighbours
