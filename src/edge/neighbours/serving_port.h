// The door of a serving client: who may use the port, and how much may leave it.
//
// It holds nothing for a sender until that has proven its address, and answers an unproven one with
// no more bytes than it sent. A session's secret follows from its holder's address and the time, so
// using it is that proof. Checks go from cheapest to dearest: type, age, MAC, share.
//
// All but block data is rationed by network, each kind within its own part of the cap.
// So long answers cannot crowd out short ones, nor forged greetings either. All that leaves is
// charged to the DailyBudget.
//
// A greeting and a carried question prove no address. Those from a network that has proven one in
// the last hours have rations of their own, which forged sources elsewhere cannot spend.
#pragma once

#include "neighbours/daily_budget.h"
#include "transfer/serve/port.h"
#include "wire/neighbour_messages.h"
#include "wire/networks.h"
#include "wire/recent_seals.h"

namespace tessera::neighbours {

enum class Ration : uint8_t {
  greeting,
  known_greeting,
  brief,
  listing,
  new_block,
  carried_question,
  known_question,
  carried_upload
};

class ServingPort final : public wire::Outbox {
 public:
  ServingPort(wire::Outbox& outbox, double mbit, DailyBudget budget, const wire::Secret& secret);
  ServingPort(const ServingPort&) = delete;

  // False if it is dropped. `proven`: its sender has sealed the same nonce.
  bool on_greet(const wire::Path& path, const wire::Greet& greet, bool proven, Instant now);
  // The way back to the sender, if it has proven its address. What is sent on it counts against
  // the rate cap.
  std::optional<wire::Channel> open(const wire::Path& path, const wire::Sealed& sealed,
                                    Instant now);

  bool knows(wire::Network network, Instant now) const;
  bool has_share(Ration kind, wire::Network network, Instant now) const;
  void charge(Ration kind, wire::Network network, size_t bytes, Instant now);
  // Runs `answer` unless the sender's network has had its share of such replies.
  template <class Answer>
  void ration(Ration kind, const wire::Path& path, Instant now, Answer answer) {
    const wire::Network network = wire::network_of(path.remote);
    if (!has_share(kind, network, now)) return;
    const uint64_t before = sent_bytes_;
    answer();
    const size_t reading = kind <= Ration::known_greeting ? 0 : kBytesOfAQuestion;
    charge(kind, network, sent_bytes_ - before + reading, now);
  }

  // What is carried for an unproven sender is no part of its receiver's share.
  void pass_on(const wire::Path& path, ByteView datagram) {
    emit(DailyBudget::Use::unproven, path, datagram, datagram.size());
  }

  // Charges what the client would send a neighbour from another port. False if it must not.
  bool admit_upload(const wire::Path& path, size_t bytes, Instant now);

  // The same for what it would send to carry a block on. Only the day's end stops a new block.
  // Strangers have any number of others, so those together have one network's share of the day.
  bool admit_carrying(bool is_new, size_t bytes);

  // For block data, whose queue charges the cap itself.
  wire::Outbox& data_outbox() { return data_outbox_; }
  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  // The time as of which sending is charged.
  void set_time(Instant now) { now_ = now; }

  transfer::Port& cap() { return cap_; }
  DailyBudget& budget() { return budget_; }
  const DailyBudget& budget() const { return budget_; }
  uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  struct DataOutbox final : wire::Outbox {
    explicit DataOutbox(ServingPort& its_port) : port(its_port) {}
    void send_train(const wire::Path& path, ByteView train, size_t stride) override {
      port.emit(DailyBudget::Use::data, path, train, stride);
    }
    ServingPort& port;
  };

  struct Shares {
    Usage of_cap{1s};
    Usage of_day{1h};  // only of what is carried
  };

  // What reading one costs the client, as bytes of a reply.
  static constexpr size_t kBytesOfAQuestion = 200;

  wire::Secret secret_for(const wire::Path& path, uint64_t tick) const;
  double rate_of(Ration kind) const;
  void emit(DailyBudget::Use use, const wire::Path& path, ByteView train, size_t stride);

  wire::Outbox& outbox_;
  wire::Secret secret_;
  transfer::Port cap_;
  DailyBudget budget_;
  DataOutbox data_outbox_{*this};
  std::array<Shares, 8> shares_;  // by Ration
  Usage proofs_{1h};
  Instant now_ = kLongAgo;
  uint64_t sent_bytes_ = 0;
  // A secret lasts 13 s at most, in which a port of 200 Mbit/s serves 5,000 requests.
  wire::RecentSeals recent_{1 << 14, secret_};
  wire::RecentSeals greets_{1 << 10, secret_};  // Anyone can fill this one.
};

}  // namespace tessera::neighbours
