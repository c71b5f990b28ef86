#include "slowpath/mesh/resync.h"

#include <fmt/ranges.h>

#include "slowpath/mesh/early_witnesses.h"

namespace tessera::slowpath {
namespace {

// A poll period, and the three round trips of 200 ms in which a client gets a new pass, hears the
// silence and shows its announcement.
constexpr Duration kListen = 1700ms;
constexpr Duration kInquiryPeriod = 150ms;
// In each period, which is all peers on a roster of eight. On one of 64 that starts together,
// asking all would add twice the heartbeats' load.
constexpr size_t kMostAskedAgain = 8;
constexpr Duration kDetourAfter = 400ms;
// A peer's tip counts as unfetchable when nothing that leads to more work has come for this long.
constexpr Duration kNoProgress = 2s;

}  // namespace

Resync::Resync(Context& context, const Inventory& inventory, Mesh& mesh, Detours& detours,
               Floor& floor, Instant now)
    : context_(context),
      inventory_(inventory),
      mesh_(mesh),
      detours_(detours),
      floor_(floor),
      testimonies_(context, inventory, mesh) {
  start_again(now);
  listens_until_ = std::min(context.witnessed.since, now) + kListen;
  on_witness(context.witnessed.highest, now);
}

void Resync::start_again(Instant now) {
  nonce_ = context_.random();
  started_ = inquire_at_ = last_progress_ = now;
  listens_until_ = now + kListen;
  answers_.clear();
  silent_because_ = obstacle(now);
  context_.count("resyncs");
}

// The answers stand. To ask again would add to the load that may have caused the stall.
void Resync::on_stall(Instant since, Instant now) {
  if (since < listens_until_) listens_until_ = now + kListen;
  last_progress_ = now;
  for (auto& [id, answer] : answers_) answer.arrived = now;
}

void Resync::on_witness(ByteView signed_announcement, Instant now) {
  const auto announcement = wire::peek<wire::Announcement>(signed_announcement);
  if (!announcement || announcement->relay != context_.identity.id) return;
  if (announcement->holdings.work < floor_.work() ||
      (announcement->holdings.work == floor_.work() && done())) {
    return;  // Nothing to learn, so no signature to check.
  }
  const std::optional<wire::PublicKey> signer =
      signer_among(context_.identity, signed_announcement);
  if (!signer || !floor_.witness(*announcement, *signer)) return;
  context_.count("contradicted");
  if (done()) start_again(now);
}

void Resync::on_inquiry(Peer& peer, const wire::Inquiry& inquiry, bool by_detour, Instant now) {
  pruning_.on_inquiry(peer, now);
  const Bytes announcement = testimonies_.about(peer);
  const wire::Testimony testimony{inquiry.nonce, done(), inventory_.tip().hash,
                                  inventory_.tip().work, announcement};
  // One that asks before its slow path runs sends no heartbeats, which would show a working path.
  peer.on_likely_paths(now, [&](size_t /*path*/) { peer.channel().send(testimony); });
  if (by_detour) detours_.send(peer, testimony, now);
}

void Resync::on_testimony(const Peer& peer, const wire::Testimony& testimony, Instant now) {
  on_witness(testimony.announcement, now);
  if (testimony.nonce != nonce_) return;
  const auto [answer, first] = answers_.try_emplace(peer.id, Answer{false, testimony.work, now});
  answer->second.advertising |= testimony.advertising;
  if (first && testimony.work > inventory_.tip().work)
    last_progress_ = std::max(last_progress_, now);
}

void Resync::on_progress(const ledger::Entry& entry, Instant when) {
  const ledger::Entry& tip = inventory_.tip();
  const auto has_more_work_above = [&](const Peer& peer) {
    const ledger::Entry* theirs = inventory_.tree().find(peer.holdings.tip.header.hash());
    return theirs != nullptr && theirs->work > tip.work &&
           ledger::HeaderTree::ancestor(theirs, entry.height) == &entry;
  };
  if (done() || when <= last_progress_) return;
  if (&entry == &tip || entry.work > tip.work ||
      std::ranges::any_of(mesh_.peers() | std::views::values, has_more_work_above))
    last_progress_ = when;
}

void Resync::inquire(Instant now) {
  inquire_at_ = now + kInquiryPeriod;
  // A peer that was itself silent may be advertising by now. Such peers are asked in turns.
  const size_t turns = 1 + mesh_.peers().size() / kMostAskedAgain;
  size_t turn = (now - started_) / kInquiryPeriod;
  for (auto& [id, peer] : mesh_.peers()) {
    const bool has_turn = turn++ % turns == 0;
    const auto answer = answers_.find(id);
    const bool answered = answer != answers_.end();
    if (answered && (answer->second.advertising || !has_turn)) continue;
    if (!peer.paths.empty()) peer.channel().send(wire::Inquiry{nonce_});
    if (!answered && peer.falters(now) && now >= started_ + kDetourAfter)
      detours_.send(peer, wire::Inquiry{nonce_}, now);
  }
}

std::string Resync::missing_answers() const {
  std::vector<int> missing;
  bool one_advertises = false;
  for (const auto& [id, peer] : mesh_.peers()) {
    const auto answer = answers_.find(id);
    if (answer == answers_.end()) missing.push_back(id);
    one_advertises |= answer != answers_.end() && answer->second.advertising;
  }
  const size_t roster = mesh_.peers().size() + 1;
  const size_t answered = roster - missing.size();  // itself included
  if (missing.empty()) return "";
  if (!floor_.trusted()) {
    return fmt::format(
        "its disk is new, damaged or out of date, so it must hear from every peer, and has no "
        "answer from relay {} (take a relay that is gone for good off the roster)",
        fmt::join(missing, ", "));
  }
  if (one_advertises || (answered > 1 && 2 * answered >= roster)) return "";
  return fmt::format(
      "it must hear from an advertising peer or half of the roster, and has no answer from relay "
      "{}",
      fmt::join(missing, ", "));
}

std::string Resync::obstacle(Instant now) const {
  if (now < listens_until_) return "it is listening for its earlier announcements";
  if (std::string missing = missing_answers(); !missing.empty()) return missing;
  const ledger::Entry& tip = inventory_.tip();
  if (tip.work < floor_.work()) {
    return fmt::format("it is at height {}, with less work than it has announced before",
                       tip.height);
  }
  if (const ledger::BlockPtr block = floor_.candidate().in_doubt_above(tip.work)) {
    return fmt::format(
        "it is at height {}, and must first judge block {}, which it may have announced",
        tip.height, block->hash().hex());
  }
  for (const auto& [id, answer] : answers_) {
    // It may have lost that tip since it answered.
    const auto peer = mesh_.peers().find(id);
    if (peer == mesh_.peers().end()) continue;
    const bool still_ahead = !peer->second.heard() || tip.work < peer->second.holdings.work;
    const Instant progress = may_get_more() ? last_progress_ : answer.arrived;
    if (tip.work < answer.work && still_ahead && now < progress + kNoProgress) {
      return fmt::format("it is at height {}, catching up with relay {}", tip.height, id);
    }
  }
  return "";
}

// Otherwise what comes in is from clients, and is no sign that a vanished peer's tip will follow.
bool Resync::may_get_more() const {
  return validating_ || std::ranges::any_of(mesh_.peers(), [&](const auto& entry) {
           return entry.second.heard() && inventory_.tip().work < entry.second.holdings.work;
         });
}

Instant Resync::advance(bool validating, Instant now) {
  testimonies_.advance(now);
  pruning_.advance(!done(), now);
  if (done()) return kNever;
  validating_ = validating;
  listens_until_ = std::max(listens_until_, context_.fronts.complete_since() + kListen);
  if (now >= inquire_at_) inquire(now);
  silent_because_ = obstacle(now);
  if (done()) {
    floor_.restore_trust();
    return kNever;
  }
  return now < listens_until_ ? std::min(inquire_at_, listens_until_) : inquire_at_;
}

}  // namespace tessera::slowpath
