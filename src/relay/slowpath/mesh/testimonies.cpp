#include "slowpath/mesh/testimonies.h"

namespace tessera::slowpath {

Testimonies::Testimonies(Context& context, Mesh& mesh) : context_(context), mesh_(mesh) {
  for (Reader kept(context.host.kept(Host::Memo::testimony)); !kept.rest().empty();) {
    const ByteView bytes = ledger::read_sized(kept);
    const auto announcement = wire::peek<wire::Announcement>(bytes);
    const auto peer = announcement ? mesh.peers().find(announcement->relay) : mesh.peers().end();
    if (peer != mesh.peers().end()) peer->second.announcement.assign(bytes.begin(), bytes.end());
  }
  forget_revoked();
}

void Testimonies::forget_revoked() {
  checked_by_ = context_.identity.roster;
  for (auto& [id, peer] : mesh_.peers()) {
    if (peer.announcement.empty() ||
        wire::verify<wire::Announcement>(peer.announcement, *checked_by_))
      continue;
    peer.announcement.clear();
    peer.edition = 0;  // So that it sends its announcement again.
  }
}

void Testimonies::advance(Instant now) {
  if (checked_by_ != context_.identity.roster) forget_revoked();
  uint64_t editions = 0;
  for (const auto& [id, peer] : mesh_.peers()) editions += peer.edition;
  if (std::exchange(kept_editions_, editions) != editions) writer_.on_changed();
  writer_.advance(now, [&](const Host::OnWritten& done) {
    Bytes all;
    for (const auto& [id, peer] : mesh_.peers()) ledger::append_sized(all, peer.announcement);
    context_.host.keep(Host::Memo::testimony, all, done);
  });
}

}  // namespace tessera::slowpath
