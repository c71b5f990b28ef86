#include "client/submit/transaction_sender.h"

namespace tessera::client {
namespace {

// About as many as a relay's mempool holds.
constexpr size_t kRemembered = 100'000;
// The rest is for headers and polls.
constexpr double kUplinkShare = 0.8;
// A block that comes finds no more than this in the uplink's queue.
constexpr Duration kBurst = 5ms;

}  // namespace

void TransactionSender::add(std::span<const ledger::TxPtr> transactions, Audience audience,
                            Instant now) {
  for (const ledger::TxPtr& transaction : transactions) {
    sender_.add(transaction, {.is_public = audience == Audience::everyone}, now);
  }
}

void TransactionSender::on_want(const wire::TxWant& want, transfer::Source& source) {
  // A batch that goes unanswered is listed again.
  if (wants_.size() == wants_.capacity()) wants_.erase(wants_.begin());
  wants_.emplace_back(want, &source);
}

void TransactionSender::send_train(const wire::Path& path, ByteView train, size_t stride) {
  held_.push_back({path, {train.begin(), train.end()}, stride});
}

Instant TransactionSender::send_held(Instant now) {
  for (; !held_.empty(); held_.pop_front()) {
    const Train& train = held_.front();
    if (pacer_.free_at() > now + kBurst) return pacer_.free_at();
    pacer_.charge(train.bytes.size(), now);
    outbox_->send_train(train.path, train.bytes, train.stride);
  }
  return kNever;
}

void TransactionSender::answer(const wire::TxWant& want, transfer::Source& source, Instant now) {
  outbox_ = std::exchange(source.channel.outbox, static_cast<wire::Outbox*>(this));
  const auto arrived = sender_.on_want(want, source.channel, source.path.rtt(), now);
  source.channel.outbox = outbox_;
  for (const ledger::TxPtr& transaction : arrived) {
    if (confirmed_.size() == kRemembered) confirmed_earlier_ = std::exchange(confirmed_, {});
    confirmed_.insert(transfer::brief_id(transaction->wtxid()));
  }
}

Instant TransactionSender::advance(const std::deque<Contact>& contacts, const UplinkProbe& uplink,
                                   Instant now) {
  if (waiting() == 0 && held_.empty()) return kNever;
  pacer_.set_rate(uplink.thin() ? *uplink.rate() * kUplinkShare : kUnpaced);
  for (;;) {
    if (const Instant next = send_held(now); next != kNever) return next;
    if (wants_.empty()) break;
    answer(wants_.front().first, *wants_.front().second, now);
    wants_.erase(wants_.begin());
  }
  if (waiting() == 0) return kNever;
  transfer::Source* nearest = nullptr;
  for (const Contact& contact : contacts) {
    transfer::Source* source = contact.best_source(now);
    if (source == nullptr || !source->usable || !contact.is_pool()) continue;
    if (nearest == nullptr || source->cost(now) < nearest->cost(now)) nearest = source;
  }
  return nearest != nullptr ? sender_.advance(nearest->channel, nearest->path.rtt(), now)
                            : now + 250ms;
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
