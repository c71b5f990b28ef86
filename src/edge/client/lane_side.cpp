#include "client/lane_side.h"

#include "transfer/tracking/proven_work.h"
#include "wire/dispatch.h"

namespace tessera::client {
namespace {

// By way of a server, a block is about this much later than from an idle relay.
constexpr Duration kDetour = 150ms;
// By then a new client has its first lists, and need not move its lanes for each.
constexpr uint64_t kFirstReview = 4;
// A server that has lost its relays has found a one-way path by then, if it has one. Meanwhile its
// last lane there still brings stripes.
constexpr Duration kSearch = 4s;

}  // namespace

bool LaneSide::receive(const transfer::Source& from, const wire::Sealed& sealed, Instant arrived) {
  return wire::dispatch(
      sealed, [&](const wire::LanesHeld& held) { lanes_.on_held(from, held); },
      [&](const wire::StripeFollows& follows) { receiver_.on_follows(from, follows, arrived); });
}

void LaneSide::review(uint64_t turn, const Contact* nearest, bool has_pages,
                      std::optional<uint32_t> hops, Instant now) {
  const bool direct = hops == 0 && nearest != nullptr;
  if (direct && turn < kFirstReview) return;
  had_pages_ |= has_pages;
  // A hijack may cut a node off from transactions too.
  const bool knows = parts_.context.assembler.knows_transactions();
  const bool fills = receiver_.needed_a_body() ? knows && direct : knows || had_pages_;
  transfer::Lanes::Needs needs{
      .object = fills ? wire::Object::head : wire::Object::body,
      .neighbours = parts_.fetcher.suppliers().neighbours,
      .may_send = [this] { return parts_.context.outbox.has_spare_tokens(); }};
  const double herd_bytes =
      to_seconds(kDetour) / std::max(parts_.neighbours.herd_seconds_per_byte(), 1e-12);
  // A one-way path brings stripes as well as any.
  const transfer::Source* relay = nearest != nullptr ? nearest->best_source(now) : nullptr;
  neighbours::Server* server = parts_.neighbours.server();
  if (relay != nullptr) fed_at_ = now;
  const bool relies = direct && !nearest->failing(now);
  if (!relies && lanes_.terms().least_bytes > 0) doubts_until_ = now + wire::kWatchLife / 3;
  if (server != nullptr) {
    needs.owned = server->enlister.owned_stripe();
    server->port.set_time(now);
    server->pusher.set_hops(now < fed_at_ + kSearch ? 0 : 1, now);
  } else if (relies && now >= doubts_until_) {
    needs.least_bytes = static_cast<uint32_t>(std::min<double>(herd_bytes, UINT32_MAX));
  }
  if (relay != nullptr && server != nullptr)
    needs.relay = *std::ranges::find(nearest->sources(), relay, &transfer::SourcePtr::get);
  const auto is_young = [&](const transfer::Fetcher::Job& job) {
    return job.urgent &&
           (job.pushed || now < job.download->started() + transfer::Inflow::kPatience);
  };
  lanes_.review(needs, receiver_.busy(now) || std::ranges::any_of(parts_.fetcher.jobs(), is_young),
                now);
  for (const auto& parent : lanes_.parents()) parent->source->parent = !parent->granted().empty();
}

LaneSide::Use LaneSide::use_of(const wire::Manifest& manifest) const {
  const ledger::Header& header = manifest.info.header;
  const ledger::Entry* entry = parts_.tree.find(header.hash());
  if (transfer::proven_work(parts_.tree, header) != manifest.work) return Use::none;
  const bool recent = manifest.work >= parts_.progress.tip().work;
  const bool may_fork =
      recent || manifest.height + wire::kForkWindow > parts_.progress.tip().height;
  if (entry != nullptr ? parts_.progress.lacks(*entry) : may_fork) return Use::lacked;
  return recent && pusher() != nullptr ? Use::to_pass_on : Use::none;
}

std::optional<wire::Manifest> LaneSide::verify(ByteView signed_manifest) {
  const auto manifest =
      parts_.context.assembler.verify_manifest(signed_manifest, *parts_.context.options.roster);
  if (manifest) parts_.neighbours.bodies().on_manifest(*manifest, signed_manifest);
  return manifest;
}

bool LaneSide::is_new(const ledger::Hash& block) const {
  const ledger::Entry& best = parts_.tracker.best_tip();
  const ledger::Entry* entry = parts_.tree.find(block);
  return entry != nullptr && (entry->height + transfer::Receiver::kLongestRun > best.height ||
                              ledger::HeaderTree::ancestor(&best, entry->height) != entry);
}

transfer::Pusher* LaneSide::pusher() const {
  neighbours::Server* server = parts_.neighbours.server();
  return server != nullptr ? &server->pusher : nullptr;
}

ledger::BlockPtr LaneSide::in_stock(const ledger::Hash& block) const {
  const neighbours::Server* server = parts_.neighbours.server();
  return server != nullptr ? server->stock.block(block) : nullptr;
}

void LaneSide::check() const {
  lanes_.check();
  if (pusher() != nullptr) pusher()->check();
}

}  // namespace tessera::client
