#include "slowpath/mesh/testimonies.h"

namespace tessera::slowpath {

Testimonies::Testimonies(Context& context, Mesh& mesh) : context_(context), mesh_(mesh) {
  for (Reader kept(context.host.kept(Host::Memo::testimony)); !kept.rest().empty();) {
    const ByteView bytes = ledger::read_sized(kept);
    note_blocks(bytes);
    const auto announcement = wire::peek<wire::Announcement>(bytes);
    const auto peer = announcement ? mesh.peers().find(announcement->relay) : mesh.peers().end();
    if (peer != mesh.peers().end()) peer->second.announcement.assign(bytes.begin(), bytes.end());
  }
  forget_revoked();
}

void Testimonies::note_blocks(ByteView signed_announcement) {
  const auto announcement = wire::peek<wire::Announcement>(signed_announcement);
  if (announcement && announcement->holdings.height > 0)
    have_held_blocks_.insert(announcement->relay);
}

// Any announcement of a block outranks it, and none of the genesis does.
Bytes Testimonies::note_for(wire::RelayId relay) const {
  if (!have_held_blocks_.contains(relay)) return {};
  const ledger::Work work = ledger::Anchor::genesis(context_.roster().chain).work;
  Bytes note(wire::kMaxStatementBytes);
  Writer out(note);
  wire::encode(out,
               wire::Announcement{
                   .relay = relay, .seq = UINT64_MAX, .holdings = {.height = 1, .work = work}});
  out.put(wire::Signature{});
  note.resize(out.written().size());
  return note;
}

void Testimonies::forget_revoked() {
  checked_by_ = context_.identity.roster;
  for (auto& [id, peer] : mesh_.peers()) {
    if (wire::verify<wire::Announcement>(peer.announcement, *checked_by_)) continue;
    peer.announcement = note_for(id);
    peer.edition = 0;  // So that it sends its announcement again.
  }
}

void Testimonies::advance(Instant now) {
  uint64_t editions = 0;
  for (const auto& [id, peer] : mesh_.peers()) editions += peer.edition;
  if (std::exchange(kept_editions_, editions) != editions) {
    for (const auto& [id, peer] : mesh_.peers()) note_blocks(peer.announcement);
    writer_.on_changed();
  }
  if (checked_by_ != context_.identity.roster) forget_revoked();
  writer_.advance(now, [&](const Host::OnWritten& done) {
    Bytes all;
    for (const auto& [id, peer] : mesh_.peers()) ledger::append_sized(all, peer.announcement);
    for (const wire::RelayId id : have_held_blocks_) {
      if (!mesh_.peers().contains(id)) ledger::append_sized(all, note_for(id));
    }
    context_.host.keep(Host::Memo::testimony, all, done);
  });
}

}  // namespace tessera::slowpath
