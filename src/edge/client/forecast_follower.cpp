#include "client/forecast_follower.h"

#include "client/timers.h"
#include "transfer/coding/page.h"

namespace tessera::client {
namespace {

using Wish = wire::Follow::Wish;

constexpr size_t kPagesAtOnce = 8;
// Pages wait behind all other work. To ask a busy relay again would only make it busier.
constexpr Duration kLeeway = 100ms;

}  // namespace

void ForecastFollower::stop_fetching() {
  fetcher_.cancel_if([](const transfer::Fetcher::Job&) { return true; });
}

void ForecastFollower::change_relay(Contact* relay, Instant now) {
  if (transfer::Source* former = relay_ != nullptr ? relay_->best_source(now) : nullptr) {
    former->channel.send(wire::Follow{});
  }
  if (relay_ != nullptr) relay_->cancel_upkeep(wire::Follow::kType);
  stop_fetching();
  wanted_.clear();
  relay_ = relay;
  source_.reset();
  follow_at_ = now;
  listed_ = caught_up_ = false;
  unanswered_ = 0;
}

void ForecastFollower::on_list(const Contact& from, transfer::Source& source,
                               const wire::PageList& list, Instant now) {
  if (&from != relay_) return source.channel.send(wire::Follow{});
  const wire::PageRange& current = list.current;
  if (current.forecast != held_.forecast) {
    stop_fetching();
    wanted_.clear();
  } else if (current.end < listed_end_) {
    return;  // It was overtaken.
  }
  if (current.forecast != held_.forecast || held_.end < current.begin) {
    held_ = {current.forecast, current.begin, current.begin};
  }
  listed_ = true;
  if (std::exchange(unanswered_, 0) > 0) follow_at_ = now + kFollowPeriod;
  listed_end_ = current.end;
  waiting_bytes_ = list.waiting_bytes;

  transfer::Stock& stock = context_.assembler.stock();
  stock.trim(current.forecast, list.oldest);
  wanted_.erase(wanted_.begin(), wanted_.lower_bound(held_.end));
  for (uint32_t i = 0; i < list.pages.size(); ++i) {
    const uint32_t number = list.start + i;
    if (number - held_.end >= wire::kMostForecastPages || wanted_.contains(number) ||
        stock.has_page(current.forecast, number)) {
      continue;
    }
    const wire::BlockInfo info = transfer::block_info(list.pages[i]);
    if (transfer::plausible(info, context_.options.roster->chain) &&
        info.body_bytes <= 2 * wire::kPageBytes) {
      wanted_.emplace(number, Wanted{info, info.header.hash()});
    }
  }
  // The relay does not know of all that is held.
  if (list.start < held_.end && wanted_.empty()) follow_within(kReportDelay, now);
  note_held(now);
}

void ForecastFollower::on_push(const Contact& from, transfer::Source& source,
                               const wire::PagePush& push, Instant now) {
  const wire::PageList& list = push.list;
  on_list(from, source, list, now);
  const auto found = wanted_.find(list.start + static_cast<uint32_t>(list.pages.size()) - 1);
  if (&from != relay_ || found == wanted_.end()) return;
  Wanted& page = found->second;
  if (page.slices.size() == page.slices.capacity()) return;
  page.pushed = true;
  wire::DatagramBuffer buffer;
  Writer out(buffer);
  wire::encode(out, wire::DataHeader{wire::Part::sketch, push.left, 0,
                                     transfer::push_token(source.channel.session, page.hash)});
  out.put(uint32_t{push.offset});
  out.put(static_cast<uint16_t>(push.slice.size()));
  out.write(push.slice);
  append(page.slices.emplace_back(), out.written());
}

void ForecastFollower::note_held(Instant now) {
  transfer::Stock& stock = context_.assembler.stock();
  const uint32_t end_before = held_.end;
  while (stock.has_page(held_.forecast, held_.end)) ++held_.end;
  while (held_.begin < held_.end && !stock.has_page(held_.forecast, held_.begin)) ++held_.begin;
  if (held_.end != end_before) follow_within(wanted_.empty() ? 0s : kReportDelay, now);
  if (needs_list()) follow_within(kFollowRetry, now);
  caught_up_ |= held_.end >= listed_end_;
  // Until here, another relay's pages have helped to fill in these.
  if (held_.end >= listed_end_ && held_.begin < held_.end)
    stock.drop_other_forecasts(held_.forecast);
  size_t lacking = 0;
  for (const auto& [number, page] : wanted_) lacking += page.info.body_bytes;
  stock.expect_at_least(waiting_bytes_ - std::min<size_t>(waiting_bytes_, lacking));
}

void ForecastFollower::on_plain_notice(const Contact& from) {
  if (&from == relay_ && caught_up_) context_.assembler.stock().expect_nothing();
}

void ForecastFollower::on_download_ended(const transfer::Fetcher::Job& job, Instant now) {
  const transfer::Download& download = *job.download;
  if (!download.block()) {
    failed_ = true;
    return follow_within(kPauseAfterFailure, now);
  }
  std::erase_if(wanted_, [&](const auto& entry) {
    if (entry.second.hash != download.hash()) return false;
    has_news_ |= !entry.second.pushed || context_.options.pool_key.has_value();
    context_.assembler.stock().add_page(held_.forecast, entry.first, download.block());
    return true;
  });
  note_held(now);
  if (wanted_.empty()) follow_at_ = now;
}

Instant ForecastFollower::fetch(transfer::Source& path, Instant now) {
  if (wanted_.empty()) {
    stop_fetching();
    source_.reset();
    return kNever;
  }
  if (!source_) {
    source_ = std::make_shared<transfer::Source>(
        transfer::Source{.channel = {.counter = static_cast<uint32_t>(context_.entropy.word())},
                         .link = path.link,
                         .path = transfer::PathEstimator(path.path.rtt(), kLeeway)});
  }
  // It keeps its own count of datagrams, so that it can withdraw at any time.
  source_->channel = {path.channel.outbox, path.channel.path,       path.channel.session, false,
                      path.channel.pass,   source_->channel.counter};
  source_->usable = path.usable;
  Instant next = kNever;
  size_t left = 0;
  do {
    left = wanted_.size();
    fetcher_.cancel_if([&](const transfer::Fetcher::Job& job) {
      return std::ranges::none_of(
          wanted_, [&](const auto& entry) { return entry.second.hash == job.download->hash(); });
    });
    for (auto& [number, page] : wanted_) {
      if (failed_ || fetcher_.jobs().size() >= std::min(kPagesAtOnce, left)) break;
      const uint64_t token =
          page.slices.empty() ? 0 : transfer::push_token(path.channel.session, page.hash);
      fetcher_.fetch_from_relay(page.info, page.hash, source_, {.push_token = token}, false, now);
      for (const Bytes& slice : std::exchange(page.slices, {})) fetcher_.on_data(slice, now);
    }
    next = fetcher_.advance(now);
  } while (wanted_.size() < left);
  return next;
}

// There is none yet, or it was too short for all pages.
bool ForecastFollower::needs_list() const {
  return !listed_ || (held_.end < listed_end_ && wanted_.empty());
}

void ForecastFollower::follow(transfer::Source& path, Instant now) {
  // A page that does not come may have left the relay's cache.
  const bool stuck =
      std::exchange(reported_end_, held_.end) == held_.end && held_.end < listed_end_;
  const bool ask = !listed_ || stuck;
  const Duration rtt = path.path.rtt();
  const wire::Follow message{ask ? Wish::list : wire::kReportForPushes, held_,
                             wire::to_wire_ms(rtt)};
  relay_->cancel_upkeep(message.kType);
  std::exchange(has_news_, false) || ask ? path.channel.send(message)
                                         : relay_->send_upkeep(message, now);
  failed_ = false;
  follow_at_ = now + kFollowPeriod;
  if (ask) {
    follow_within(rtt + kFollowRetry * (1 << std::min(unanswered_++, 5U)), now);
  } else if (needs_list()) {
    follow_within(kFollowRetry, now);
  }
}

Instant ForecastFollower::advance(Contact* relay, bool busy, Instant now) {
  // A crowded relay has no time to tell each node of every page. Its pools still follow.
  if (relay != nullptr && !context_.options.pool_key && relay->announcement() &&
      relay->announcement()->crowded)
    relay = nullptr;
  if (relay != relay_) change_relay(relay, now);
  if (wanted_.empty() && now < follow_at_) return follow_at_;
  transfer::Source* path = relay_ != nullptr ? relay_->best_source(now) : nullptr;
  if (path == nullptr) {
    stop_fetching();
    return kNever;
  }
  if (now >= follow_at_) follow(*path, now);
  const Instant next = busy ? kNever : fetch(*path, now);
  return std::min(next, follow_at_);
}

}  // namespace tessera::client
