#include "client/forecast/forecast_side.h"

#include "client/timers.h"
#include "transfer/coding/recipe.h"
#include "wire/dispatch.h"

namespace tessera::client {
namespace {

// A neighbour that has been followed for this long should have brought the next block's pages.
constexpr Duration kParentsTrial = 5s;
// A smaller block is one push with pages or without.
constexpr uint32_t kLeastJudgedBytes = 64'000;

}  // namespace

neighbours::PageDesk* ForecastSide::desk() const {
  neighbours::Server* server = parts_.neighbours.server();
  return server != nullptr ? &server->pages : nullptr;
}

bool ForecastSide::from_relay(const Contact& contact, transfer::Source& source,
                              const wire::Sealed& sealed, Instant arrived) {
  const auto take = [&](const wire::SignedPages& pages) {
    parts_.subscriptions.on_wave(contact.id(), pages.push.list.wave_ms * 1ms);
    if (&contact != follower_.upstream().relay) return source.channel.send(wire::Follow{});
    follower_.on_pages(pages, source.channel.session, arrived);
  };
  return wire::dispatch(
      sealed, take,
      [&](const wire::PageList& list) { take({.ready_end = list.current.end, .push = {list}}); },
      [&](const wire::PagePush& push) {
        take({.ready_end = push.list.current.end, .push = push});
      });
}

bool ForecastSide::from_neighbour(const wire::Sealed& sealed, Instant arrived) {
  const auto& parent = follower_.upstream().parent;
  const wire::Type type = sealed.type();
  if (!parent ||
      (type != wire::SignedPages::kType && type != wire::PassedRecipe::kType &&
       type != wire::RequestStatus::kType) ||
      !parent->authenticates(sealed))
    return false;
  bool taken = true;
  return wire::dispatch(
             sealed,
             [&](const wire::SignedPages& pages) {
               follower_.on_pages(pages, parent->source->channel.session, arrived);
             },
             [&](const wire::PassedRecipe& notice) { on_recipe(notice, arrived); },
             [&](const wire::RequestStatus& status) {
               taken = follower_.on_status(status, arrived);
             }) &&
         taken;
}

void ForecastSide::on_recipe(const wire::PassedRecipe& notice, Instant now) {
  neighbours::Neighbour& parent = *follower_.upstream().parent;
  if (!parent.may_have_checked(now)) return;
  const auto follow = [&](wire::RelayId relay, const wire::BlockInfo& info) {
    parts_.tracker.on_manifest(relay, info, parent.source, now);
    const ledger::Entry* entry = parts_.tracker.fetchable(info);
    if (entry == nullptr) return;
    const uint64_t token = transfer::push_token(parent.source->channel.session, entry->hash);
    parts_.fetcher.fetch_from_relay(
        info, entry->hash, parent.source,
        {.push_token = token, .recipe_bytes = notice.recipe_bytes, .describer = relay},
        parts_.tracker.urgent(*entry), now);
  };
  transfer::Assembler& assembler = parts_.context.assembler;
  const wire::Roster& roster = *parts_.context.options.roster;
  const ByteView statement = notice.word.statement;
  if (notice.word.kind == wire::Manifest::kKind) {
    const auto manifest = assembler.verify_manifest(statement, roster);
    if (!manifest) return;
    parts_.neighbours.bodies().on_manifest(*manifest, statement);
    follow(manifest->relay, manifest->info);
  } else if (const auto announcement = assembler.verify_announcement(statement, roster)) {
    parts_.neighbours.bodies().on_announcement(*announcement, statement);
    follow(announcement->relay, announcement->holdings.tip);
  }
}

void ForecastSide::on_plain_notice(const Contact& from) {
  if (&from == follower_.upstream().relay && follower_.caught_up())
    parts_.context.assembler.stock().expect_nothing();
}

void ForecastSide::on_download_ended(const transfer::Download& download, Instant now) {
  using enum ForecastGain::Outcome;
  const uint32_t bytes = download.info().body_bytes;
  if (download.info().sketch_bytes == 0 || bytes < kLeastJudgedBytes) return;
  const bool paid = transfer::worth_referring(follower_.take_page_bytes(), bytes);
  const bool lacked_most = !transfer::worth_referring(bytes - download.novel().bytes(), bytes);
  const bool gained = download.followed_recipe() ||
                      (!lacked_most && !parts_.context.assembler.knows_transactions());
  if (const auto& parent = follower_.upstream().parent; parent && gained) parents_.on_gain(*parent);
  gain_.on_block(gained ? gain : paid ? miss : unpaid);
  parent_was_useless_ = (lacked_most || !(gained || paid)) && now >= changed_at_ + kParentsTrial;
}

// What has cut off one relay may have cut off the next, which takes a while to miss.
bool ForecastSide::hears(const Contact* relay, Instant now) {
  const Contact* followed = follower_.upstream().relay;
  if (followed != nullptr && followed->failing(now))
    lost_at_ = std::max(lost_at_, followed->last_answered());
  return relay != nullptr && !relay->failing(now) &&
         relay->last_answered() > lost_at_ + kPollPeriod;
}

ForecastFollower::Upstream ForecastSide::choose(Instant now) {
  Contact* relay = parts_.subscriptions.nearest();
  const bool is_pool = parts_.context.options.pool_key.has_value();
  const bool is_followed = desk() != nullptr && desk()->is_wanted(now);
  if (gain_.rests() && !is_pool && !is_followed) return {};
  if (!hears(relay, now)) {
    if (const auto& parent = follower_.upstream().parent) {
      const bool fails = follower_.parent_fails(now);
      if (!fails && !std::exchange(parent_was_useless_, false)) return {.parent = parent};
      parents_.on_failure(*parent, now);
      // The block may have been one that no forecast had.
      if (!fails && !parents_.best(now)) return {.parent = parent};
    }
    if (auto parent = parents_.best(now)) return {.parent = std::move(parent)};
  }
  // A crowded relay has no time to tell each node of every page.
  const bool crowded = relay != nullptr && relay->announcement() && relay->announcement()->crowded;
  return {crowded && !is_pool ? nullptr : relay};
}

Instant ForecastSide::advance(bool busy, Instant now) {
  // A recipe may be on its way, and the pages must not change under it.
  if (!busy || !follower_.upstream().parent) {
    ForecastFollower::Upstream upstream = choose(now);
    if (upstream != follower_.upstream())
      std::tie(changed_at_, parent_was_useless_) = std::pair(now, false);
    follower_.set_upstream(std::move(upstream), now);
  }
  const Instant next = follower_.advance(busy, now);
  return desk() != nullptr && desk()->has_news() ? now : next;
}

}  // namespace tessera::client
