#include "slowpath/forecast/transaction_intake.h"

#include "wire/dispatch.h"

namespace tessera::slowpath {
namespace {

constexpr size_t kBatch = 256;
constexpr size_t kBatchBytes = 4 << 20;
constexpr size_t kMostUnchecked = 50'000;
constexpr uint32_t kMostTries = 8;
constexpr Duration kRetry = 150ms;
// The rival of a block holds much the same transactions, so they stay for this many more blocks.
constexpr size_t kMinedKept = 2;
constexpr size_t kMostMinedKept = 8;

uint64_t account_of(const fastpath::Sender& sender) {
  return sender.member << 8 | static_cast<uint8_t>(sender.kind);
}

}  // namespace

bool TransactionIntake::receive(const wire::Sealed& sealed, const fastpath::Sender& sender,
                                wire::Channel& channel, Instant now) {
  wire::DatagramBuffer buffer;
  return wire::dispatch(
      sealed,
      [&](const wire::Encrypted<wire::MarkedTxList>& encrypted) {
        const auto message = encrypted.open(sender.session.secret, buffer);
        if (!message) return;
        note_names(sender, *message, now);
        if (!sender.proven) return;
        if (const auto want = receiver_.on_list(*message, account_of(sender), now))
          channel.send(*want);
      },
      [&](const wire::Encrypted<wire::MarkedTxData>& encrypted) {
        if (const auto message = encrypted.open(sender.session.secret, buffer))
          on_data(sender, *message, now);
      });
}

wire::PoolId TransactionIntake::pool_of(const fastpath::Sender& sender) const {
  const wire::RosterPool* pool = context_.pool(sender.member);
  return pool != nullptr ? wire::pool_id(pool->name) : wire::kUnknownPool;
}

void TransactionIntake::name(uint64_t id, wire::PoolId pool, const fastpath::Sender& sender,
                             Instant now) {
  if (namings_.add(id, pool, {account_of(sender), sender.kind == fastpath::SenderKind::peer}, now))
    forecast_.on_seconded(id, now);
}

void TransactionIntake::on_namings(const fastpath::Sender& sender, ByteView bytes, Instant now) {
  const std::optional<wire::Namings> namings = wire::parse<wire::Namings>(bytes);
  if (!namings || sender.kind != fastpath::SenderKind::peer) return;
  for (const uint64_t id : namings->by_several) name(id, wire::kSeveralPools, sender, now);
  for (const auto& [id, pool] : namings->by_one) name(id, pool, sender, now);
}

void TransactionIntake::tell_namings(Instant now) {
  for (const wire::Namings& namings : namings_.take_news(now)) {
    wire::DatagramBuffer buffer;
    Writer out(buffer);
    wire::encode(out, namings);
    for (auto& [id, peer] : mesh_.peers()) {
      if (peer.heard())
        wire::send_encrypted(peer.channel(), wire::MarkedTxData{.data = {.bytes = out.written()}});
    }
  }
}

void TransactionIntake::note_names(const fastpath::Sender& sender,
                                   const wire::MarkedTxList& message, Instant now) {
  if (sender.kind != fastpath::SenderKind::pool) return;
  const wire::PoolId pool = pool_of(sender);
  for (size_t i = 0; i < message.list.ids.size(); ++i) {
    if ((message.is_public[i / 64] >> i % 64 & 1) != 0)
      name(message.list.ids[i], pool, sender, now);
  }
}

void TransactionIntake::on_data(const fastpath::Sender& sender, const wire::MarkedTxData& message,
                                Instant now) {
  if (message.data.total == 0) return on_namings(sender, message.data.bytes, now);
  const bool from_pool = sender.kind == fastpath::SenderKind::pool;
  wire::TxMark mark = message.mark;
  if (from_pool) mark.pool = pool_of(sender);
  for (const ledger::TxPtr& transaction : receiver_.on_data(message, account_of(sender))) {
    if (!mempool_.add(transaction, account_of(sender), mark)) continue;
    recent_.add(transaction->wtxid(), now);
    if (mark.is_public) {
      context_.count("public_transactions");
      forecast_.on_public(*transaction, now);
      name(transfer::brief_id(transaction->wtxid()), mark.pool, sender, now);
    }
    unchecked_.push_back({transfer::brief_id(transaction->wtxid())});
    if (unchecked_.size() > kMostUnchecked) unchecked_.pop_front();
    if (!from_pool) continue;
    for (auto& [id, peer] : mesh_.peers()) {
      if (peer.heard()) peer.gossip.add(transaction, mark, now);
    }
  }
}

void TransactionIntake::on_accepted(ledger::BlockPtr block, Instant now) {
  if (mempool_.empty()) return;
  mined_.push_back(std::move(block));
  // Not while the block is being sent out, unless many are waiting.
  tidy_at_ = mined_.size() > kMostMinedKept ? now : now + 1s;
}

void TransactionIntake::precheck() {
  auto batch = std::make_shared<std::vector<Unchecked>>();
  auto transactions = std::make_shared<std::vector<ledger::TxPtr>>();
  for (size_t bytes = 0; !unchecked_.empty() && batch->size() < kBatch && bytes < kBatchBytes;
       unchecked_.pop_front()) {
    ledger::TxPtr transaction = mempool_.find(unchecked_.front().id);
    if (!transaction) continue;
    bytes += transaction->bytes().size();
    batch->push_back(unchecked_.front());
    transactions->push_back(std::move(transaction));
  }
  if (batch->empty()) return;
  checking_ = true;
  const auto results = std::make_shared<std::vector<store::Precheck>>();
  const auto fees = std::make_shared<std::vector<ledger::Amount>>(batch->size());
  context_.host.run(
      Host::Worker::precheck,
      [&chain = context_.chain, transactions, results, fees] {
        *results = chain.precheck(*transactions, *fees);
      },
      [this, batch, transactions, results, fees](Instant now) {
        on_prechecked(*batch, *transactions, *results, *fees, now);
      });
}

void TransactionIntake::on_prechecked(const std::vector<Unchecked>& batch,
                                      std::span<const ledger::TxPtr> transactions,
                                      const std::vector<store::Precheck>& results,
                                      std::span<const ledger::Amount> fees, Instant now) {
  checking_ = false;
  for (size_t i = 0; i < batch.size(); ++i) {
    if (results[i] == store::Precheck::valid) {
      context_.count("prechecked");
      forecast_.on_checked(*transactions[i], fees[i], now);
    } else if (context_.has_validator) {
      // The relay has no coins. The pools' nodes have checked it, and all pay alike as far as is
      // known.
      forecast_.on_checked(*transactions[i], 0, now);
    } else if (results[i] == store::Precheck::invalid) {
      context_.count("invalid_transactions");
      mempool_.remove(transactions[i]->wtxid());
    } else if (batch[i].tries < kMostTries && orphans_.size() < kMostUnchecked) {
      // Its parent may be on its way from another pool or peer.
      orphans_.push_back({batch[i].id, batch[i].tries + 1});
      retry_at_ = std::min(retry_at_, now + kRetry * (batch[i].tries + 1));
    }
  }
}

Instant TransactionIntake::advance(Instant now) {
  if (now >= retry_at_) {
    retry_at_ = kNever;
    std::ranges::move(std::exchange(orphans_, {}), std::back_inserter(unchecked_));
  }
  if (!checking_) precheck();
  if (now >= tidy_at_) {
    tidy_at_ = kNever;
    for (; mined_.size() > kMinedKept; mined_.pop_front()) {
      mempool_.remove_mined(*mined_.front());
      namings_.remove_mined(*mined_.front());
    }
  }
  tell_namings(now);
  return std::min({retry_at_, tidy_at_, namings_.news_due()});
}

}  // namespace tessera::slowpath
