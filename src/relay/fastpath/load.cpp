#include "fastpath/load.h"

#include <utility>

namespace tessera::fastpath {
namespace {

// Each client polls in this time.
constexpr Duration kCountPeriod = 4s;
// Saying so takes off up to a quarter of the polls, which must not end it.
constexpr double kCalmPart = 2.0 / 3;

}  // namespace

Load::Load(const Limits& limits, const State& fast, const transfer::Port& port, size_t most_servers)
    : fast_(fast),
      port_(port),
      most_polls_per_s_(limits.polls_per_s),
      limits_{{"clients", 0, limits.clients},
              {"subscribers", 0, limits.subscribers},
              {"servers", 0, most_servers},
              {"requests", 0, limits.fast.waiting_requests},
              {"polls_per_second", 0, static_cast<size_t>(limits.polls_per_s) + 1}},
      peaks_(limits_.size()) {}

void Load::count_polls(Instant now) {
  const uint64_t polls = fast_.events[Event::polls];
  if (counted_ != kLongAgo)
    polls_per_s_ = static_cast<double>(polls - polls_) / to_seconds(now - counted_);
  polls_ = polls;
  counted_ = now;
  many_polls_ = polls_per_s_ > most_polls_per_s_ * (many_polls_ ? kCalmPart : 1);
}

void Load::advance(const Tables& tables, Instant now) {
  if (now >= counted_ + kCountPeriod) count_polls(now);
  if (crowded(now)) crowded_at_ = now;
  const auto used = std::to_array<size_t>({fast_.tickets, tables.subscribers, tables.servers,
                                           fast_.waiting, static_cast<size_t>(polls_per_s_)});
  const bool new_minute = now >= minute_ends_;
  if (new_minute) minute_ends_ = now + 1min;
  for (size_t i = 0; i < used.size(); ++i) {
    if (new_minute) limits_[i].used = std::exchange(peaks_[i], 0);
    peaks_[i] = std::max(peaks_[i], used[i]);
    limits_[i].used = std::max(limits_[i].used, used[i]);
  }
}

}  // namespace tessera::fastpath
