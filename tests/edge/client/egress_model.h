// Sends a script's datagrams through an Egress, and holds what gets out against its invariant, its
// priorities and its own word of when there is room.
#pragma once

#include "client/egress.h"
#include "support/script.h"

namespace tessera::client {

// Counts what leaves.
struct CountingOutbox final : wire::Outbox {
  void send_train(const wire::Path& /*path*/, ByteView train, size_t stride) override {
    datagrams += train.size() / stride;
  }
  size_t datagrams = 0;
};

// Returns whether the train has left.
inline bool passes(Egress& egress, wire::Type type, size_t count = 1, bool to_client = false) {
  const auto second =
      static_cast<uint8_t>(std::bit_cast<uint8_t>(type) | (to_client ? wire::kToClient : 0));
  Bytes train;
  for (size_t i = 0; i < count; ++i) train.insert(train.end(), {wire::kVersion, second});
  const uint64_t dropped = egress.dropped();
  egress.send_train({}, train, 2);
  return egress.dropped() == dropped;
}

class EgressModel {
 public:
  // One question of each kind, the most dispensable first.
  static constexpr std::array kKinds{wire::Type::hello, wire::Type::request, wire::Type::poll,
                                     wire::Type::offer};

  explicit EgressModel(Script script, bool may_seek_carriers = false)
      : script_(script), may_seek_carriers_(may_seek_carriers) {}

  void run() {
    egress_.set_time(now_);
    take_duties();
    while (!script_.over()) {
      step();
      require(least_spent_ <= budget_.depth + 1 + 1e-6,
              "questions less answers are at most the depth and one, plus the rate for the time");
      check_room();
    }
  }

  Tally tally;

 private:
  void step() {
    switch (script_.below(16)) {
      case 0:
        return wait(script_.pick<Duration>({1ms, 30ms, 300ms, 2s}));
      case 1:
        if (script_.one_in(8)) take_duties();
        return;
      case 2:
        return answer(script_.pick({1, 1, 5, 40}));
      case 3:
        require(passes(egress_, script_.pick({wire::Type::data, wire::Type::upload,
                                              wire::Type::request_status, wire::Type::filler})) &&
                    passes(egress_, wire::Type::request, 1, true),
                "answers and block data are no questions");
        return;
      default:
        return ask(kKinds[script_.below(kKinds.size())]);
    }
  }

  void take_duties() {
    const size_t paths = script_.below(9);
    const Egress::Duties duties{.relay_paths = paths,
                                .addresses = paths * (1 + script_.below(3)),
                                .neighbours = script_.below(12),
                                .seeks_carriers = may_seek_carriers_ && script_.one_in(4),
                                .admitted = script_.one_in(2),
                                .served = script_.one_in(2),
                                .submits = script_.one_in(8)};
    egress_.set_duties(duties);
    budget_ = Egress::budget_for(duties);
    least_spent_ = std::min(least_spent_, budget_.depth);
    most_spent_ = std::min(most_spent_, budget_.depth);
  }

  void wait(Duration span) {
    egress_.set_time(now_ += span);
    const double tokens = to_seconds(span) * budget_.per_s;
    if (least_spent_ > 0 || span >= 2s) least_spent_ = std::max(least_spent_ - tokens, 0.0);
    most_spent_ = std::max(most_spent_ - tokens, 0.0);
  }
  void answer(uint64_t count) {
    egress_.on_answers(count);
    least_spent_ -= static_cast<double>(count);
    most_spent_ = std::max(most_spent_ - static_cast<double>(count), 0.0);
  }

  void ask(wire::Type type) {
    const size_t count = script_.pick({1, 1, 2, 8});
    const size_t before = outbox_.datagrams;
    const bool passed = passes(egress_, type, count);
    require(outbox_.datagrams - before == (passed ? count : 0), "what is dropped is counted");
    const auto tokens = static_cast<double>(count);
    require(passed || type != kKinds.back() || most_spent_ + tokens > budget_.depth - 1e-6,
            "the best kind may take the last token");
    least_spent_ += passed ? tokens : 0;
    most_spent_ += passed ? tokens : 0;
    if (passed && count == 1 && type == wire::Type::request) requested_ = now_;
    ++tally[passed ? "sent" : "dropped"];
  }

  // Tries each kind on a copy.
  void check_room() {
    const auto would_pass = [&](wire::Type type, Instant when) {
      Egress copy = egress_;
      copy.set_time(when);
      return passes(copy, type);
    };
    std::array<bool, kKinds.size()> room{};
    std::ranges::transform(kKinds, room.begin(), [&](auto type) { return would_pass(type, now_); });
    // A request that borrows has room where the next kind has none.
    const bool borrows = now_ >= requested_ + std::min<Duration>(400ms, budget_.loan_gap);
    require(!borrows || room[1], "a request may go every 400 ms, and sooner in a search");
    if (borrows && !room[2]) room[1] = false;
    require(std::ranges::is_sorted(room), "where a kind has room, each better one has");
    for (size_t i = 1; i < room.size(); ++i)
      tally[std::array{"", "no probe", "no request", "only offers"}[i]] += room[i] != room[i - 1];
    for (const auto& [type, at] : {std::pair(wire::Type::request, egress_.takes_request_at()),
                                   std::pair(wire::Type::hello, egress_.probe_at())}) {
      require(would_pass(type, at), "there is room when it says so");
      require(at <= now_ + 1ms || !would_pass(type, at - 1ms), "and no sooner");
    }
  }

  Script script_;
  bool may_seek_carriers_;
  CountingOutbox outbox_;
  Egress egress_{outbox_};
  Egress::Budget budget_;
  // The least and the most that the bucket can lack: with answers that last 2 s, or no time at all.
  double least_spent_ = 0;
  double most_spent_ = 0;
  Instant now_;
  Instant requested_ = kLongAgo;
};

}  // namespace tessera::client
