#include "bridge/services.h"

namespace tessera::bridge {
namespace {

// How far behind Bitcoin Core may be and still fetch from a peer that claims no blocks, and from
// one that claims the recent ones. The second has room for a few blocks to come meanwhile.
constexpr ledger::Height kReachOfAnnouncement = 16;
constexpr ledger::Height kReachOfRecent = Version::kRecentBlocks - 8;

}  // namespace

void Services::set_held(ledger::Height lowest, ledger::Height tip) {
  lowest_ = lowest;
  tip_ = tip;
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

bool Services::truth_strands(ledger::Height node) const {
  const bool has_recent = (truth_.value() & Version::kServesRecentBlocks) != 0;
  return lowest_ > 1 && uint64_t{node} + 1 >= lowest_ &&
         uint64_t{node} + (has_recent ? kReachOfRecent : kReachOfAnnouncement) < tip_;
}

uint64_t Services::for_node(const Version& node) const {
  const bool refuses = refusing_.contains(node.agent) && uint64_t{node.height} + 1 >= lowest_;
  return truth_.value() | (refuses || truth_strands(node.height) ? Version::kServesBlocks : 0);
}

}  // namespace tessera::bridge
