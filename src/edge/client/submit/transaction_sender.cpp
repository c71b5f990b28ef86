#include "client/submit/transaction_sender.h"

namespace tessera::client {
namespace {

// About as many as a relay's mempool holds.
constexpr size_t kRemembered = 100'000;
// The rest is for headers and polls.
constexpr double kUplinkShare = 0.8;

}  // namespace

void TransactionSender::add(std::span<const ledger::TxPtr> transactions, Audience audience,
                            Instant now) {
  for (const ledger::TxPtr& transaction : transactions) {
    sender_.add(transaction, {.is_public = audience == Audience::everyone}, now);
  }
}

void TransactionSender::on_want(const wire::TxWant& want, Instant now) {
  for (const ledger::TxPtr& transaction : sender_.on_want(want, now)) {
    if (confirmed_.size() == kRemembered) confirmed_earlier_ = std::exchange(confirmed_, {});
    confirmed_.insert(transfer::brief_id(transaction->wtxid()));
  }
}

Instant TransactionSender::advance(const std::deque<Contact>& contacts, const UplinkProbe& uplink,
                                   Instant now) {
  if (waiting() == 0) return kNever;
  pacer_.set_rate(uplink.thin() ? *uplink.rate() * kUplinkShare : kUnpaced);
  transfer::Source* nearest = nullptr;
  for (const Contact& contact : contacts) {
    transfer::Source* source = contact.best_source(now);
    if (source == nullptr || !source->usable || !contact.is_pool() || contact.carrier_of(*source))
      continue;
    if (nearest == nullptr || source->cost(now) < nearest->cost(now)) nearest = source;
  }
  if (nearest == nullptr) return kNever;
  return sender_.advance(nearest->channel, nearest->path.rtt(), now, &pacer_);
}

transfer::RangeSet TransactionSender::unconfirmed(const ledger::Block& block) const {
  transfer::RangeSet ranges;
  for (const ledger::BlockTx& transaction : std::span(block.transactions()).subspan(1)) {
    const uint64_t id = transfer::brief_id(transaction.wtxid);
    if (confirmed_.contains(id) || confirmed_earlier_.contains(id)) continue;
    ranges.add({transaction.offset, transaction.offset + transaction.size});
  }
  return ranges;
}

}  // namespace tessera::client
