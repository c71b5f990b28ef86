#include "tcp/fallback.h"

#include <algorithm>
#include <utility>

namespace tessera::tcp {

void Fallback::set_listed(std::span<const wire::HostPort> listed) {
  waiting_.assign(listed.begin(), listed.end());
  std::ranges::shuffle(waiting_, random_);
  for (std::optional<wire::HostPort>& chosen : choice_) {
    if (chosen && std::erase(waiting_, *chosen) == 0) chosen.reset();
  }
}

void Fallback::replace(size_t place) {
  if (auto former = std::exchange(choice_[place], std::nullopt))
    waiting_.push_back(std::move(*former));
  if (!engaged_ || waiting_.empty()) return;
  choice_[place] = std::move(waiting_.front());
  waiting_.pop_front();
}

void Fallback::end_trial(std::span<const Record, kServers> records, Instant now) {
  const auto carried = [&](size_t place) {
    const Record& record = records[place];
    return record.bytes - (record.connected <= trial_began_ ? bytes_before_[place] : 0);
  };
  static_assert(kServers == 2);
  const size_t lesser = carried(0) < carried(1) ? 0 : 1;
  for (size_t place = 0; place < kServers; ++place) {
    const bool had_its_time = records[place].connected <= now - kTrial / 2;
    if (had_its_time && (way_ == Way::none || place == lesser)) replace(place);
  }
}

Instant Fallback::update(Way way, bool fresh, std::span<const Record, kServers> records,
                         Instant now) {
  if (std::exchange(way_, way) != way) since_ = now;
  const Instant turn_at = way == Way::none && !engaged_   ? since_ + kGrace
                          : way == Way::other && engaged_ ? since_ + kSteady
                                                          : kNever;
  const bool on_trial = engaged_ && !fresh;
  const bool trial_ends = on_trial && now >= trial_began_ + kTrial;
  if (trial_ends) end_trial(records, now);
  if (trial_ends || !on_trial) {
    trial_began_ = now;
    std::ranges::transform(records, bytes_before_.begin(), &Record::bytes);
  }
  if (now >= turn_at) engaged_ = !engaged_;
  for (size_t place = 0; place < kServers; ++place) {
    if (choice_[place].has_value() != engaged_ || records[place].failed) replace(place);
  }
  return now < turn_at ? turn_at : kNever;
}

}  // namespace tessera::tcp
