#include "client/forwarder.h"

namespace tessera::client {
namespace {

// About as many as a relay's mempool holds.
constexpr size_t kRemembered = 100'000;

}  // namespace

void Forwarder::add(std::span<const ledger::TxPtr> transactions, Instant now) {
  for (const ledger::TxPtr& transaction : transactions) sender_.add(transaction, now);
}

void Forwarder::on_want(const wire::TxWant& want, transfer::Source& source, Instant now) {
  for (const ledger::TxPtr& transaction : sender_.on_want(want, source.channel, source.rtt, now)) {
    if (confirmed_.size() == kRemembered) confirmed_earlier_ = std::exchange(confirmed_, {});
    confirmed_.insert(transfer::brief_id(transaction->wtxid()));
  }
}

Instant Forwarder::advance(const std::deque<Contact>& contacts, Instant now) {
  if (waiting() == 0) return kNever;
  transfer::Source* nearest = nullptr;
  for (const Contact& contact : contacts) {
    transfer::Source* source = contact.best_source(now);
    if (source == nullptr || !source->usable) continue;
    if (nearest == nullptr || source->cost(now) < nearest->cost(now)) nearest = source;
  }
  return nearest != nullptr ? sender_.advance(nearest->channel, nearest->rtt, now) : now + 250ms;
}

transfer::RangeSet Forwarder::unconfirmed(const ledger::Block& block) const {
  transfer::RangeSet ranges;
  for (const ledger::BlockTx& transaction : std::span(block.transactions()).subspan(1)) {
    const uint64_t id = transfer::brief_id(transaction.wtxid);
    if (confirmed_.contains(id) || confirmed_earlier_.contains(id)) continue;
    ranges.add({transaction.offset, transaction.offset + transaction.size});
  }
  return ranges;
}

}  // namespace tessera::client
