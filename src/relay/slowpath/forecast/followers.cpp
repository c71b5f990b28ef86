#include "slowpath/forecast/followers.h"

namespace tessera::slowpath {
namespace {

// A follower that is still behind may have lost the list, or its report may have been lost.
constexpr uint32_t kReminders = 2;
constexpr Duration kReminderGap = 400ms;
// Followers choose their relay by the wave, so they are told when it has changed by this much.
constexpr Duration kWaveStep = 25ms;
constexpr Duration kLeastWaveGap = 500ms;

}  // namespace

void Followers::on_follow(uint64_t key, wire::Channel& channel, const wire::Follow& follow,
                          Instant now) {
  if (follow.wish == wire::Follow::Wish::stop) return remove(key);
  if (follow.wish == wire::Follow::Wish::list || !followers_.contains(key)) {
    const wire::PageList list = list_from(forecast_.first_lacking(follow.held));
    forecast_.keep_cached(list);
    channel.send(list);
  }
  followers_.insert_or_assign(key, Follower{channel, follow, now + wire::kSubscriptionLife});
}

const wire::Follow* Followers::find(uint64_t key) const {
  const auto found = followers_.find(key);
  return found == followers_.end() ? nullptr : &found->second.said;
}

wire::PageList Followers::list_from(uint32_t start) const {
  wire::PageList list = forecast_.list_from(start);
  list.wave_ms = wire::to_wire_ms(wave_);
  return list;
}

// One that is behind is also told of retired pages, or it would go on to fetch what has been mined.
void Followers::tell(bool everyone, Instant now) {
  boost::unordered::erase_if(followers_,
                             [&](const auto& entry) { return entry.second.expires <= now; });
  const wire::PageRange current = forecast_.current();
  for (auto& [key, follower] : followers_) {
    const wire::PageRange& held = follower.said.held;
    if (!everyone && held.forecast == current.forecast && held.end >= current.end) continue;
    const uint32_t start = forecast_.first_lacking(held);
    lists_.push({follower.channel, nullptr, 0,
                 [this, start](wire::Channel& channel) { channel.send(list_from(start)); }});
  }
  reminders_left_ = everyone ? kReminders : std::max(reminders_left_, 1U) - 1;
  remind_at_ = reminders_left_ > 0 ? now + kReminderGap : kNever;
}

Instant Followers::advance(Duration wave, Instant now) {
  if (lists_.idle()) {
    const bool new_wave =
        abs(wave - wave_) > std::max(kWaveStep, wave_ / 8) && now >= wave_changed_ + kLeastWaveGap;
    if (new_wave) std::tie(wave_, wave_changed_) = std::pair(wave, now);
    const wire::PageRange told = std::exchange(told_, forecast_.current());
    const bool everyone = new_wave || told.end != told_.end;
    if (everyone || told.begin != told_.begin || now >= remind_at_) tell(everyone, now);
    if (lists_.idle()) return remind_at_;
  }
  const Instant next = lists_.advance(now);
  return lists_.idle() ? now : next;
}

}  // namespace tessera::slowpath
