#include "bridge/payouts.h"

#include <algorithm>

namespace tessera::bridge {
namespace {

std::set<Bytes> payees_of(const ledger::Block& block) {
  const ledger::BlockTx& coinbase = block.transactions().front();
  const ledger::TxFields fields =
      ledger::fields_of(ByteView(block.bytes()).subspan(coinbase.offset, coinbase.size));
  std::set<Bytes> payees;
  for (const ledger::TxOutput& output : fields.outputs) {
    if (output.value > 0) payees.emplace(output.script.begin(), output.script.end());
  }
  return payees;
}

}  // namespace

void Payouts::on_pools_block(const ledger::Block& block) {
  const std::set<Bytes> payees = payees_of(block);
  if (!first_parent_) {
    first_parent_ = block.header().parent;
    common_ = payees;
  }
  confirmed_ |= first_parent_ != block.header().parent;
  std::erase_if(common_, [&](const Bytes& each) { return !payees.contains(each); });
}

bool Payouts::is_anothers(const ledger::Block& block) const {
  return confirmed_ && !common_.empty() &&
         std::ranges::none_of(payees_of(block),
                              [&](const Bytes& each) { return common_.contains(each); });
}

}  // namespace tessera::bridge
