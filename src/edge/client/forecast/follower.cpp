#include "client/forecast/follower.h"

#include "client/timers.h"
#include "transfer/coding/page.h"
#include "transfer/page_lists.h"

namespace tessera::client {
namespace {

using wire::SignedPages;
using Wish = wire::Follow::Wish;

constexpr size_t kPagesAtOnce = 8;
// Behind such a queue it has one. More would come no sooner, and a relay's table of requests has
// places for two of each client.
constexpr Duration kLongQueue = 400ms;
// Pages wait behind all other work. To ask a busy relay again would only make it busier.
constexpr Duration kLeeway = 100ms;
// A neighbour that brings no byte of a page for this long is left, though it may only be busy.
constexpr Duration kLongestStall = 1200ms;
// Nothing says which of two forecasts is the newer, and each change begins the downloads anew. So
// replayed lists from before a relay's restart must not change it at every round trip.
constexpr Duration kLeastForecastLife = 1s;
// A recipe comes as one burst, which must fit the link's queue.
constexpr Duration kLongestRecipe = 100ms;
// What only its miner had of a usual block, and as much again.
constexpr uint32_t kRecipeBesideAMempool = 64'000;

}  // namespace

void ForecastFollower::stop_fetching() {
  fetcher_.cancel_if([](const transfer::Fetcher::Job&) { return true; });
}

transfer::Source* ForecastFollower::path_upstream(Instant now) const {
  if (upstream_.parent) return upstream_.parent->source.get();
  return upstream_.relay != nullptr ? upstream_.relay->best_source(now) : nullptr;
}

void ForecastFollower::set_upstream(Upstream upstream, Instant now) {
  if (upstream == upstream_) return;
  if (transfer::Source* former = path_upstream(now)) former->channel.send(wire::Follow{});
  if (upstream_.relay != nullptr) upstream_.relay->cancel_upkeep(wire::Follow::kType);
  stop_fetching();
  wanted_.clear();
  // A neighbour's word on where the forecast stands was not signed.
  if (upstream_.parent) held_.end = held_.begin;
  upstream_ = std::move(upstream);
  source_.reset();
  follow_at_ = got_on_ = now;
  listed_ = caught_up_ = refused_ = false;
  unanswered_ = listed_end_ = ready_end_ = 0;
  if (upstream_ == Upstream{}) hops_ = SignedPages::kTooManyHops;
  if (desk_ != nullptr) desk_->set_held(held_, hops_ + 1);
}

bool ForecastFollower::is_proven(const SignedPages& pages, Instant now) {
  const wire::PageList& list = pages.push.list;
  if (list.pages.empty()) return true;
  wire::DatagramBuffer buffer;
  Writer out(buffer);
  wire::encode(out, pages.seal);
  wire::encode(out, list);
  const ledger::Hash digest = ledger::sha256(out.written());
  if (digest == proven_) return true;
  if (!upstream_.parent->may_have_checked(now) ||
      !transfer::is_signed(list, pages.seal, *context_.options.roster, context_.assembler))
    return false;
  proven_ = digest;
  return true;
}

// False if it was overtaken.
bool ForecastFollower::take_list(const SignedPages& pages, Instant now) {
  const wire::PageList& list = pages.push.list;
  const wire::PageRange& current = list.current;
  if (current.forecast != held_.forecast) {
    if (listed_ && now < changed_ + kLeastForecastLife) return false;
    if (listed_) changed_ = now;
    stop_fetching();
    wanted_.clear();
  } else if (pages.ready_end < ready_end_) {
    return false;
  }
  if (current.forecast != held_.forecast || held_.end < current.begin || held_.begin == held_.end)
    held_ = {current.forecast, current.begin, current.begin};
  listed_ = true;
  heard_ = now;
  if (std::exchange(unanswered_, 0) > 0) follow_at_ = now + period();
  listed_end_ = current.end;
  ready_end_ = pages.ready_end;
  waiting_bytes_ = list.waiting_bytes;
  hops_ = pages.hops;

  transfer::Stock& stock = context_.assembler.stock();
  stock.trim(current.forecast, list.oldest);
  wanted_.erase(wanted_.begin(), wanted_.lower_bound(held_.end));
  if (wanted_.empty()) got_on_ = now;
  for (uint32_t i = 0; i < list.pages.size(); ++i) {
    const uint32_t number = list.start + i;
    if (number - held_.end >= wire::kMostForecastPages || number >= ready_end_ ||
        wanted_.contains(number) || stock.has_page(current.forecast, number)) {
      continue;
    }
    const wire::BlockInfo info = transfer::block_info(list.pages[i]);
    if (transfer::plausible(info, context_.options.roster->chain) &&
        info.body_bytes <= 2 * wire::kPageBytes) {
      wanted_.emplace(number, Wanted{info, info.header.hash()});
      page_bytes_ += info.body_bytes;
    }
  }
  if (desk_ != nullptr) desk_->on_list(list, pages.seal);
  // Its upstream does not know of all that is held.
  if (list.start < held_.end && wanted_.empty()) follow_within(kReportDelay, now);
  note_held(now);
  return true;
}

void ForecastFollower::take_slice(const wire::PagePush& push, uint32_t number,
                                  const wire::Session& session) {
  const auto found = wanted_.find(number);
  if (found == wanted_.end() || found->second.slices.size() == SignedPages::kMostSlices) return;
  Wanted& page = found->second;
  page.pushed = true;
  wire::DatagramBuffer buffer;
  Writer out(buffer);
  wire::encode(out, wire::DataHeader{wire::Part::sketch, push.left, 0,
                                     transfer::push_token(session, page.hash)});
  out.put(uint32_t{push.offset});
  out.put(static_cast<uint16_t>(push.slice.size()));
  out.write(push.slice);
  append(page.slices.emplace_back(), out.written());
}

void ForecastFollower::on_pages(const SignedPages& pages, const wire::Session& session,
                                Instant now) {
  refused_ |=
      upstream_.parent && (pages.hops >= SignedPages::kTooManyHops || !is_proven(pages, now));
  if (!refused_ && take_list(pages, now) && !pages.push.slice.empty())
    take_slice(pages.push, pages.ready_end - 1, session);
}

void ForecastFollower::note_held(Instant now) {
  transfer::Stock& stock = context_.assembler.stock();
  const uint32_t end_before = held_.end;
  while (stock.has_page(held_.forecast, held_.end)) ++held_.end;
  while (held_.begin < held_.end && !stock.has_page(held_.forecast, held_.begin)) ++held_.begin;
  // A neighbour's recipe has in full all that is on no reported page.
  if (held_.end != end_before)
    follow_within(wanted_.empty() || upstream_.parent ? 0s : kReportDelay, now);
  if (needs_list()) follow_within(kFollowRetry, now);
  caught_up_ |= held_.end >= listed_end_;
  // Until here, another relay's pages have helped to fill in these.
  if (held_.end >= listed_end_ && held_.begin < held_.end)
    stock.drop_other_forecasts(held_.forecast);
  size_t lacking = 0;
  for (const auto& [number, page] : wanted_) lacking += page.info.body_bytes;
  stock.expect_at_least(waiting_bytes_ - std::min<size_t>(waiting_bytes_, lacking));
  if (desk_ != nullptr) desk_->set_held(held_, hops_ + 1);
}

void ForecastFollower::on_download_ended(const transfer::Fetcher::Job& job, Instant now) {
  const transfer::Download& download = *job.download;
  if (!download.block()) {
    failed_ = true;
    refused_ |= upstream_.parent != nullptr;
    return follow_within(kPauseAfterFailure, now);
  }
  std::erase_if(wanted_, [&](const auto& entry) {
    if (entry.second.hash != download.hash()) return false;
    has_news_ |= !entry.second.pushed || context_.options.pool_key.has_value();
    context_.assembler.stock().add_page(held_.forecast, entry.first, download.block());
    context_.listener.on_page(download.block());
    return true;
  });
  lacks_most_ = !context_.assembler.knows_transactions() ||
                2 * download.novel().bytes() > download.info().body_bytes;
  got_on_ = now;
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
                         .path = transfer::PathEstimator(path.path.rtt(), kLeeway),
                         .neighbour = path.neighbour});
  }
  // It keeps its own count of datagrams, so that it can withdraw at any time.
  source_->channel = {path.channel.outbox, path.channel.path,       path.channel.session, false,
                      path.channel.pass,   source_->channel.counter};
  source_->usable = path.usable;
  const size_t at_once = source_->wait > kLongQueue ? 1 : kPagesAtOnce;
  Instant next = kNever;
  size_t left = 0;
  do {
    left = wanted_.size();
    fetcher_.cancel_if([&](const transfer::Fetcher::Job& job) {
      return std::ranges::none_of(
          wanted_, [&](const auto& entry) { return entry.second.hash == job.download->hash(); });
    });
    for (auto& [number, page] : wanted_) {
      if (failed_ || fetcher_.jobs().size() >= std::min(at_once, left)) break;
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
  return !listed_ || (held_.end < ready_end_ && wanted_.empty());
}

std::optional<wire::FollowTerms> ForecastFollower::terms() const {
  if (!upstream_.parent)
    return desk_ != nullptr ? std::optional(wire::FollowTerms{}) : std::nullopt;
  const auto datagrams =
      kLongestRecipe / std::max(context_.downlink->time_for(wire::kPieceBytes), Duration(25us));
  const auto burst = static_cast<uint32_t>(datagrams * wire::kPieceBytes);
  return wire::FollowTerms{lacks_most_ ? burst : std::min(burst, kRecipeBesideAMempool)};
}

Duration ForecastFollower::period() const {
  return upstream_.parent ? kNeighbourFollowPeriod : kFollowPeriod;
}

void ForecastFollower::follow(transfer::Source& path, Instant now) {
  // A page that does not come may have left the relay's cache.
  const bool stuck = std::exchange(reported_end_, held_.end) == held_.end && held_.end < ready_end_;
  // Polls show that a relay is there.
  const bool ask = !listed_ || stuck || (upstream_.parent && now >= heard_ + period());
  const Duration rtt = path.path.rtt();
  const wire::Follow message{ask ? Wish::list : wire::kReportForPushes, held_,
                             wire::to_wire_ms(rtt), terms()};
  if (upstream_.relay != nullptr) upstream_.relay->cancel_upkeep(message.kType);
  // A search for a way has just spent the budget.
  if (upstream_.parent && !listed_) context_.outbox.insist();
  std::exchange(has_news_, false) || ask || upstream_.parent
      ? path.channel.send(message)
      : upstream_.relay->send_upkeep(message, now);
  failed_ = false;
  follow_at_ = now + period();
  if (ask) {
    follow_within(rtt + kFollowRetry * (1 << std::min(unanswered_++, 5U)), now);
  } else if (needs_list()) {
    follow_within(kFollowRetry, now);
  }
}

bool ForecastFollower::parent_fails(Instant now) const {
  if (!upstream_.parent) return false;
  const auto met_a_liar = [](const auto& job) { return job.download->met_a_liar(); };
  return refused_ || !upstream_.parent->answers() || upstream_.parent->discredited() ||
         (unanswered_ > (listed_ ? 1U : 0U) && now >= follow_at_) ||
         (held_.end < ready_end_ && now >= got_on_ + kLongestStall) ||
         std::ranges::any_of(fetcher_.jobs(), met_a_liar);
}

Instant ForecastFollower::advance(bool busy, Instant now) {
  const uint64_t bytes = counters().data_bytes - counters().duplicate_bytes;
  if (busy || std::exchange(bytes_by_then_, bytes) != bytes) got_on_ = now;
  if (wanted_.empty() && now < follow_at_) return follow_at_;
  transfer::Source* path = path_upstream(now);
  if (path == nullptr) {
    stop_fetching();
    return kNever;
  }
  const Instant next = busy ? kNever : fetch(*path, now);
  if (now >= follow_at_) follow(*path, now);
  return std::min(next, follow_at_);
}

}  // namespace tessera::client
