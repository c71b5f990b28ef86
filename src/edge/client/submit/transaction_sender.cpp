#include "client/submit/transaction_sender.h"

namespace tessera::client {
namespace {

// About as many as a relay's mempool holds.
constexpr size_t kRemembered = 100'000;
// The rest is for headers and polls.
constexpr double kUplinkShare = 0.8;

}  // namespace

void TransactionSender::Recent::add(uint64_t id) {
  if (newer_.size() == kRemembered) older_ = std::exchange(newer_, {});
  newer_.insert(id);
}

void TransactionSender::add(std::span<const ledger::TxPtr> transactions, Audience audience,
                            Instant now) {
  for (const ledger::TxPtr& transaction : transactions) {
    sender_.add(transaction, {.is_public = audience == Audience::everyone}, now);
    if (audience == Audience::everyone) public_.add(transfer::brief_id(transaction->wtxid()));
  }
}

void TransactionSender::on_want(const wire::TxWant& want, Instant now) {
  for (const ledger::TxPtr& transaction : sender_.on_want(want, now)) {
    confirmed_.add(transfer::brief_id(transaction->wtxid()));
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
  cut_off_ = nearest == nullptr || nearest->path.misses() > 0;
  if (nearest == nullptr) return kNever;
  return sender_.advance(nearest->channel, nearest->path.rtt(), now, &pacer_);
}

Unconfirmed TransactionSender::unconfirmed(const ledger::Block& block) const {
  transfer::RangeSet ranges;
  transfer::RangeSet not_public;
  for (const ledger::BlockTx& transaction : std::span(block.transactions()).subspan(1)) {
    const uint64_t id = transfer::brief_id(transaction.wtxid);
    if (confirmed_.has(id)) continue;
    const wire::Range range{transaction.offset, transaction.offset + transaction.size};
    ranges.add(range);
    if (!public_.has(id)) not_public.add(range);
  }
  const bool leaves_out = cut_off_ && ranges.bytes() > not_public.bytes() + kSharedBytes;
  return {leaves_out ? not_public : ranges, not_public};
}

}  // namespace tessera::client
