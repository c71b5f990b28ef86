#include "neighbours/news.h"

#include "neighbours/watchers.h"

namespace tessera::neighbours {
namespace {

std::vector<ledger::Hash> blocks_of(const wire::Holdings& holdings) {
  std::vector<ledger::Hash> blocks(holdings.sides.begin(), holdings.sides.end());
  blocks.push_back(holdings.tip.header.hash());
  return blocks;
}

}  // namespace

// A server must learn that a relay may be alone, to repeat its Haves.
uint64_t News::digest_of(const wire::Announcement& announcement) const {
  wire::DatagramBuffer buffer;
  Writer out(buffer);
  wire::encode(out, announcement.holdings);
  wire::encode(out, may_be_alone(announcement));
  return wire::siphash(secret_, out.written());
}

void News::on_signed(const wire::Announcement& announcement) {
  const uint64_t digest = digest_of(announcement);
  if (const auto same = std::ranges::find(signed_, digest, &Signed::digest);
      same != signed_.end()) {
    same->seconded |= same->signer != announcement.relay;
    return;
  }
  signed_.push_back({digest, mark_of(announcement.holdings), blocks_of(announcement.holdings),
                     announcement.relay});
}

bool News::awaits_second(const Signed& word, Instant now) const {
  return !word.seconded && now >= setup_.host.direct_until();
}

bool News::settled(const std::vector<ledger::Hash>& blocks) const {
  return std::ranges::all_of(blocks, [&](const ledger::Hash& hash) {
    const ledger::Entry* entry = setup_.tree.find(hash);
    return entry != nullptr && !setup_.host.lacks(*entry);
  });
}

std::optional<wire::Announcement> News::on_have(Neighbour& neighbour, const wire::Have& have,
                                                Instant now) {
  const auto claimed = wire::peek<wire::Announcement>(have.announcement);
  if (!claimed) return std::nullopt;
  const wire::Holdings& holdings = claimed->holdings;
  const ledger::Entry& tip = setup_.host.tip();
  const auto same = std::ranges::find(signed_, digest_of(*claimed), &Signed::digest);
  const bool known = same != signed_.end();
  const bool old = holdings.height + wire::kForkWindow < tip.height && holdings.work <= tip.work;
  if (!known && !old && !neighbour.may_have_checked(now)) return std::nullopt;
  if (have.segments == transfer::kAllSegments && may_be_alone(*claimed))
    neighbour.source->channel.send(wire::Noted{mark_of(holdings)});
  std::optional<wire::Announcement> news;
  if (!known || (!old && same->signer != claimed->relay && awaits_second(*same, now) &&
                 neighbour.may_have_checked(now))) {
    if (old) return std::nullopt;
    news = setup_.assembler.verify_announcement(have.announcement, *setup_.roster);
    if (!news) return std::nullopt;
    on_signed(*news);
    bodies_.on_announcement(*news, have.announcement);
    setup_.host.on_forwarded(*news, now);
  }

  const transfer::SourcePtr& source = neighbour.source;
  source->note_wait(have.wait_ms * 1ms, now);
  // It has only heard of this tip, which may be made up. Its headers would explain nothing.
  if (have.segments == 0 && setup_.tree.find(holdings.tip.header.parent) == nullptr) return news;
  neighbour.told_of_unnamed_sides |= holdings.side_count > holdings.sides.size();
  if (holdings.work > neighbour.told_work && holdings.work >= setup_.host.tip().work)
    source->delivered = now;
  // It passes on each relay's word. One that is behind must not end the search for another's tip.
  neighbour.told_work = std::max(neighbour.told_work, holdings.work);
  if (holdings.work < neighbour.told_work && settled(blocks_of(holdings))) return news;
  // They are news again once it has the tip, since until then it may have lacked the headers too.
  wire::Holdings its = holdings;
  its.inventory += have.segments == transfer::kAllSegments ? 0 : 1;
  setup_.tracker.on_holdings(neighbour.holder(), its, {}, now);
  if (const ledger::Entry* entry = setup_.tracker.fetchable(holdings.tip)) {
    // Otherwise the signature has not been checked, and may name any relay.
    const auto signer = news ? std::optional(news->relay) : std::nullopt;
    setup_.fetcher.fetch_from_relay(holdings.tip, entry->hash, source,
                                    {.segments = have.segments, .describer = signer},
                                    setup_.tracker.urgent(*entry), now);
  }
  return news;
}

bool News::awaits_any(Instant now) const {
  return signed_.empty() || awaits_second(signed_.back(), now) || !settled(signed_.back().blocks);
}

wire::Watch News::terms(Instant now) const {
  wire::Watch watch{.work = setup_.host.tip().work};
  for (const Signed& each : signed_) {
    if (settled(each.blocks) && !awaits_second(each, now)) watch.settled.push_back(each.mark);
  }
  return watch;
}

}  // namespace tessera::neighbours
