#include "front/followers.h"

#include "transfer/page_lists.h"

namespace tessera::front {
namespace {

// A follower that is still behind may have lost the list, or its report may have been lost. The
// wait doubles from the first to the last, by which a report that rides on a poll has come too.
constexpr Duration kFirstReminder = 400ms;
constexpr Duration kLastReminder = 1600ms;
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
    send(channel, list, {.is_signed = follow.terms.has_value()});
  }
  Follower& known = followers_[key];
  known = {channel, follow, now + wire::kSubscriptionLife,
           follow.wish == wire::Follow::Wish::list ? known.takes_pushes
                                                   : follow.wish == wire::kReportForPushes};
}

const wire::Follow* Followers::find(uint64_t key) const {
  const auto found = followers_.find(key);
  return found == followers_.end() ? nullptr : &found->second.said;
}

uint32_t Followers::pushed_end(const wire::Follow* follow, Instant now) const {
  if (follow == nullptr || follow->wish != wire::kReportForPushes) return 0;
  // A wrong guess costs a round trip. So a far one is allowed one for its gaps, and one for a loss.
  const Duration rtt = follow->rtt_ms * 1ms;
  for (const auto& [pushed, end] : pushed_ends_) {
    if (rtt < wire::kFarFollower || pushed + 2 * rtt <= now) return end;
  }
  return 0;
}

wire::PageList Followers::list_from(uint32_t start) const {
  wire::PageList list = forecast_.list_from(start);
  list.wave_ms = wire::to_wire_ms(wave_);
  return list;
}

void Followers::send(wire::Channel& channel, const wire::PageList& list, Form form) const {
  const auto count = static_cast<uint32_t>(list.pages.size());
  const ByteView sketch = form.pushes && count > 0 && count <= wire::kUnreportedPages
                              ? forecast_.sketch(list.start + count - 1)
                              : ByteView();
  if (!form.is_signed)
    return transfer::send_list(channel, list, sketch, wire::PagePush::kMostSlices);
  const wire::SignedPages pages{forecast_.seal_of(list), 0, list.current.end, {list}};
  transfer::send_list(channel, pages, sketch, wire::PagePush::kMostSlices);
}

// One that is behind is also told of retired pages, or it would go on to fetch what has been mined.
void Followers::tell(Occasion occasion, Instant now) {
  const bool everyone = occasion <= Occasion::new_wave;
  if (everyone) told_at_ = now;
  const bool reports_are_due = now >= told_at_ + kLastReminder;
  boost::unordered::erase_if(followers_,
                             [&](const auto& entry) { return entry.second.expires <= now; });
  const wire::PageRange current = forecast_.current();
  for (auto& [key, follower] : followers_) {
    const wire::PageRange& held = follower.said.held;
    if (!everyone && held.forecast == current.forecast && held.end >= current.end) continue;
    if (occasion == Occasion::reminder && follower.takes_pushes && !reports_are_due) continue;
    const uint32_t start = forecast_.first_lacking(held);
    const Form form{occasion == Occasion::new_page && follower.takes_pushes,
                    follower.said.terms.has_value()};
    lists_.push({follower.channel, nullptr, 0, [this, start, form](wire::Channel& channel) {
                   send(channel, list_from(start), form);
                 }});
  }
  remind_at_ = reports_are_due ? kNever : now + std::max(kFirstReminder, now - told_at_);
}

Instant Followers::advance(Duration wave, Instant now) {
  if (lists_.idle()) {
    const bool new_wave =
        abs(wave - wave_) > std::max(kWaveStep, wave_ / 8) && now >= wave_changed_ + kLeastWaveGap;
    if (new_wave) std::tie(wave_, wave_changed_) = std::pair(wave, now);
    const wire::PageRange told = std::exchange(told_, forecast_.current());
    if (told.end != told_.end) pushed_ends_.push_front({now, told_.end});
    if (told.end != told_.end || new_wave) {
      tell(told.end != told_.end ? Occasion::new_page : Occasion::new_wave, now);
    } else if (told.begin != told_.begin || now >= remind_at_) {
      tell(told.begin != told_.begin ? Occasion::retirement : Occasion::reminder, now);
    }
    if (lists_.idle()) return remind_at_;
  }
  const Instant next = lists_.advance(now);
  return lists_.idle() ? now : next;
}

}  // namespace tessera::front
