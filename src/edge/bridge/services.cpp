#include "bridge/services.h"

namespace tessera::bridge {

void Services::set_held(ledger::Height lowest, ledger::Height tip) {
  lowest_ = lowest;
  truth_ = Version::kServesWitnesses;
  if (lowest <= 1) *truth_ |= Version::kServesBlocks;
  if (lowest <= 1 || uint64_t{lowest} + Version::kRecentBlocks <= uint64_t{tip} + 1) {
    *truth_ |= Version::kServesRecentBlocks;
  }
}

void Services::on_refused(const Version& node) {
  if (refusing_.size() == kMostAgents) refusing_.clear();
  refusing_.insert(node.agent);
}

uint64_t Services::for_node(const Version& node) const {
  const bool suffices = refusing_.contains(node.agent) && uint64_t{node.height} + 1 >= lowest_;
  return truth_.value() | (suffices ? Version::kServesBlocks : 0);
}

}  // namespace tessera::bridge
