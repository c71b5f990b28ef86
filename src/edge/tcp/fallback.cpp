#include "tcp/fallback.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

namespace tessera::tcp {

void Fallback::set_listed(std::span<const wire::HostPort> listed) {
  waiting_.assign(listed.begin(), listed.end());
  std::ranges::shuffle(waiting_, random_);
  for (std::optional<wire::HostPort>& chosen : choice_) {
    if (chosen && std::erase(waiting_, *chosen) == 0) chosen.reset();
  }
}

void Fallback::release(size_t place) {
  if (auto former = std::exchange(choice_[place], std::nullopt))
    waiting_.push_back(std::move(*former));
}

void Fallback::end_trial(Records records, Instant now) {
  std::array<uint64_t, kPlaces> carried{};
  for (size_t place = 0; place < kPlaces; ++place) {
    const Record& record = records[place];
    carried[place] = record.bytes - (record.connected <= trial_began_ ? bytes_before_[place] : 0);
  }
  const size_t best = std::ranges::max_element(carried) - carried.begin();
  for (size_t place = 0, left = waiting_.size(); place < kPlaces && left > 0; ++place) {
    const bool had_its_time = records[place].connected <= now - kTrial / 2;
    if (!had_its_time || !choice_[place] || (way_ != Way::none && place == best)) continue;
    release(place);
    --left;
  }
}

void Fallback::narrow(Records records) {
  std::array<size_t, kPlaces> places{};
  std::iota(places.begin(), places.end(), 0);
  std::ranges::stable_sort(places, std::greater(), [&](size_t place) {
    return std::tuple(choice_[place].has_value(), records[place].guides, records[place].bytes);
  });
  width_ = kServers;
  for (const size_t place : std::span(places).subspan(kServers)) release(place);
}

Instant Fallback::update(Way way, bool fresh, Records records, Instant now) {
  if (std::exchange(way_, way) != way) since_ = now;
  const bool on_trial = width_ > 0 && !fresh;
  const bool trial_ends = on_trial && now >= trial_began_ + kTrial;
  if (trial_ends) end_trial(records, now);
  if (trial_ends || !on_trial) {
    trial_began_ = now;
    std::ranges::transform(records, bytes_before_.begin(), &Record::bytes);
  }
  const auto change_at = [&] {
    if (way == Way::none)
      return width_ < kPlaces ? std::max(since_ + kGrace, widened_ + kWidening) : kNever;
    if (width_ > kServers) return since_ + kTrial / 2;
    if (way == Way::slow && width_ == 0) return since_;
    return way == Way::other && width_ > 0 ? since_ + kSteady : kNever;
  };
  if (now < change_at()) {
    // It goes on as it is.
  } else if (way == Way::none || width_ == 0) {
    width_ = std::max(2 * width_, kServers);
    widened_ = now;
  } else if (width_ > kServers) {
    narrow(records);
  } else {
    width_ = 0;
  }
  for (size_t place = 0; place < kPlaces; ++place) {
    if (width_ == 0 || records[place].failed) release(place);
  }
  size_t used = kPlaces - std::ranges::count(choice_, std::optional<wire::HostPort>());
  // A place that has failed rests, and so must get the next server, or nothing would slow a round.
  for (const bool only_failed : {true, false}) {
    for (size_t place = 0; place < kPlaces && used < width_ && !waiting_.empty(); ++place) {
      if (choice_[place] || (only_failed && !records[place].failed)) continue;
      choice_[place] = std::move(waiting_.front());
      waiting_.pop_front();
      ++used;
    }
  }
  return change_at();
}

}  // namespace tessera::tcp
