#include "bridge/payouts.h"

#include <algorithm>

namespace tessera::bridge {
namespace {

// A pool's fee is mostly 1% or more. A payee with less may be paid by other pools too, as their
// software's author is, and so counts only if no other is common.
constexpr double kLeastMainShare = 0.009;

std::map<Bytes, double> shares_of(const ledger::Block& block) {
  const ledger::BlockTx& coinbase = block.transactions().front();
  const ledger::TxFields fields =
      ledger::fields_of(ByteView(block.bytes()).subspan(coinbase.offset, coinbase.size));
  std::map<Bytes, double> shares;
  double reward = 0;
  for (const ledger::TxOutput& output : fields.outputs) {
    if (output.value <= 0) continue;
    shares[Bytes(output.script.begin(), output.script.end())] += static_cast<double>(output.value);
    reward += static_cast<double>(output.value);
  }
  for (auto& [payee, share] : shares) share /= reward;
  return shares;
}

}  // namespace

void Payouts::on_pools_block(const ledger::Block& block) {
  std::map<Bytes, double> shares = shares_of(block);
  if (!first_parent_) {
    first_parent_ = block.header().parent;
    common_ = shares;
  }
  confirmed_ |= first_parent_ != block.header().parent;
  std::erase_if(common_, [&](const auto& each) { return !shares.contains(each.first); });
  for (auto& [payee, least] : common_) least = std::min(least, shares[payee]);
}

bool Payouts::is_anothers(const ledger::Block& block) const {
  return confirmed_ && !common_.empty() && !is_pools(block);
}

bool Payouts::is_pools(const ledger::Block& block) const {
  std::map<Bytes, double> shares = shares_of(block);
  double largest = 0;
  for (const auto& [payee, least] : common_) largest = std::max(largest, least);
  return std::ranges::any_of(common_, [&](const auto& each) {
    return each.second >= std::min(kLeastMainShare, largest) &&
           shares[each.first] >= each.second / 2;
  });
}

}  // namespace tessera::bridge
