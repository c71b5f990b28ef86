#include "slowpath/mesh/testimonies.h"

namespace tessera::slowpath {
namespace {

// A peer's announcement mostly follows its heartbeat at once, and one sync then keeps both.
constexpr Duration kWaitForAnnouncement = 5s;

}  // namespace

Testimonies::Testimonies(Context& context, const Inventory& inventory, Mesh& mesh)
    : context_(context), inventory_(inventory), mesh_(mesh) {
  for (Reader kept(context.host.kept(Host::Memo::testimony)); !kept.rest().empty();) {
    const ByteView bytes = ledger::read_sized(kept);
    const auto announcement = wire::peek<wire::Announcement>(bytes);
    if (!announcement) continue;
    note(announcement->relay, announcement->holdings);
    const auto peer = mesh.peers().find(announcement->relay);
    if (peer != mesh.peers().end()) peer->second.announcement.assign(bytes.begin(), bytes.end());
  }
  forget_revoked();
}

bool Testimonies::note(wire::RelayId relay, const wire::Holdings& holdings) {
  if (holdings.height == 0 || holdings.work <= most_held_[relay]) return false;
  most_held_[relay] = holdings.work;
  return true;
}

Bytes Testimonies::note_for(wire::RelayId relay) const {
  Bytes note(wire::kMaxStatementBytes);
  Writer out(note);
  wire::encode(out, wire::Announcement{.relay = relay,
                                       .holdings = {.height = 1, .work = most_held_.at(relay)}});
  out.put(wire::Signature{});
  note.resize(out.written().size());
  return note;
}

Bytes Testimonies::about(const Peer& peer) const {
  const auto announcement = wire::peek<wire::Announcement>(peer.announcement);
  const bool shows_blocks = announcement && announcement->holdings.height > 0;
  return shows_blocks || !most_held_.contains(peer.id) ? peer.announcement : note_for(peer.id);
}

void Testimonies::forget_revoked() {
  checked_by_ = context_.identity.roster;
  for (auto& [id, peer] : mesh_.peers()) {
    if (wire::verify<wire::Announcement>(peer.announcement, *checked_by_)) continue;
    peer.announcement.clear();
    peer.edition = 0;  // So that it sends its announcement again.
  }
}

// A testimony has room for one announcement, which may show less than the peer has held.
void Testimonies::remind_peers() {
  for (const auto& [id, peer] : mesh_.peers()) {
    const auto most = most_held_.find(id);
    const auto announcement = wire::peek<wire::Announcement>(peer.announcement);
    if (peer.heard() && most != most_held_.end() && announcement &&
        announcement->holdings.work < most->second &&
        peer.holdings.work < std::min(most->second, inventory_.tip().work)) {
      peer.channel().send(wire::Testimony{.announcement = note_for(id)});
    }
  }
}

void Testimonies::advance(Instant now) {
  uint64_t editions = 0;
  for (const auto& [id, peer] : mesh_.peers()) {
    editions += peer.edition;
    if (note(id, peer.holdings)) write_by_ = std::min(write_by_, now + kWaitForAnnouncement);
  }
  if (std::exchange(kept_editions_, editions) != editions || now >= write_by_) {
    write_by_ = kNever;
    writer_.on_changed();
  }
  if (checked_by_ != context_.identity.roster) forget_revoked();
  if (now >= remind_at_) {
    remind_at_ = now + kBeatPeriod;
    remind_peers();
  }
  writer_.advance(now, [&](const Host::OnWritten& done) {
    Bytes all;  // Of each relay the last is taken for its announcement.
    for (const auto& [id, work] : most_held_) ledger::append_sized(all, note_for(id));
    for (const auto& [id, peer] : mesh_.peers()) ledger::append_sized(all, peer.announcement);
    context_.host.keep(Host::Memo::testimony, all, done);
  });
}

}  // namespace tessera::slowpath
