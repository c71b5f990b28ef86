#include "bridge/branch_scout.h"

namespace tessera::bridge {

void BranchScout::clear() {
  branch_.reset();
  shared_ = false;
  has_more_ = false;
  asked_.reset();
}

void BranchScout::on_listed(const std::vector<ledger::Header>& headers, const ledger::Work& work) {
  if (branch_ && std::ranges::find(*branch_, headers.back()) != branch_->end()) return;
  clear();
  branch_ = std::make_shared<std::vector<ledger::Header>>(headers);
  work_ = work;
  has_more_ = headers.size() == kMaxHeaders;
}

bool BranchScout::on_headers(const std::vector<ledger::Header>& headers) {
  if (!asked_ || (!headers.empty() && headers.front().parent != branch_->back().hash()))
    return false;
  asked_.reset();
  // The client's thread reads the one that a submission has.
  if (std::exchange(shared_, false))
    branch_ = std::make_shared<std::vector<ledger::Header>>(*branch_);
  branch_->insert(branch_->end(), headers.begin(), headers.end());
  for (const ledger::Header& header : headers) work_ = work_ + ledger::work_of(header.bits);
  has_more_ = headers.size() == kMaxHeaders && branch_->size() < kMostHeaders;
  return true;
}

bool BranchScout::advance(const ledger::Work& rival, Instant now) {
  if (asked_ && now - *asked_ >= kAnswerTime) {
    asked_.reset();
    has_more_ = false;
  }
  if (!asked_ && has_more_ && work_ <= rival) {
    node_.send("getheaders", encode(Locator{{branch_->back().hash()}}));
    asked_ = now;
  }
  return !asked_;
}

client::BranchPtr BranchScout::branch() {
  shared_ = true;
  return branch_;
}

}  // namespace tessera::bridge
