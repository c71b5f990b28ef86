// The door of a serving client: who may use the port, and how much may leave it.
//
// It holds nothing for a sender until that has proven its address, and answers an unproven one with
// no more bytes than it sent. A session's secret follows from its holder's address and the time, so
// using it is that proof. Checks go from cheapest to dearest: type, age, MAC, share.
#pragma once

#include "neighbours/usage.h"
#include "transfer/serve/port.h"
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

  // Runs `answer` unless the sender's network has had its share of replies other than block data.
  // Those take half of the cap at most, and a network as much as all leave unused. So those who
  // ask for little are always answered.
  template <class Answer>
  void ration(const wire::Path& path, Instant now, Answer answer) {
    const wire::Network network = wire::network_of(path.remote);
    const double unused = cap_.rate() / 2 * to_seconds(kMemory) - replies_.total(now);
    if (replies_.of(network, now) > std::max(unused / 4, 0.0)) return;
    const uint64_t before = sent_bytes_;
    answer();
    replies_.charge(network, static_cast<double>(sent_bytes_ - before + kBytesOfAQuestion), now);
  }

  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  // The time as of which sending is charged.
  void set_time(Instant now) { now_ = now; }

  transfer::Port& cap() { return cap_; }
  uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  static constexpr Duration kBurst = 500ms;
  static constexpr Duration kMemory = 1s;
  // What reading one costs the client, as bytes of a reply.
  static constexpr size_t kBytesOfAQuestion = 200;

  wire::Secret secret_for(const wire::Endpoint& address, uint64_t tick) const;

  wire::Outbox& outbox_;
  wire::Secret secret_;
  transfer::Port cap_;
  transfer::Pacer greetings_;
  Usage replies_{kMemory};
  Instant now_ = kLongAgo;
  uint64_t sent_bytes_ = 0;
  wire::RecentSeals recent_;
};

}  // namespace tessera::neighbours
