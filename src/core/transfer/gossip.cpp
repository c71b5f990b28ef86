#include "transfer/gossip.h"

namespace tessera::transfer {
namespace {

constexpr size_t kSliceBytes = wire::MarkedTxData::kSliceBytes;
constexpr size_t kBatchBytes = 64'000;
constexpr size_t kBacklogBytes = size_t{32} << 20;
constexpr Duration kGatherTime = 10ms;  // for a list to fill
constexpr uint32_t kMostTries = 12;
// A block that comes finds no more than this in a paced link's queue.
constexpr Duration kBurst = 5ms;

// Long enough for the sender that was asked to answer over a long path.
constexpr Duration kAskedFor = 500ms;
constexpr size_t kMostAsked = 1 << 16;
constexpr size_t kMostPartials = 64;  // 26 MB at worst

bool has_bit(std::span<const uint64_t> bits, size_t i) {
  return (bits[i / 64] >> (i % 64) & 1) != 0;
}
void set_bit(std::span<uint64_t> bits, size_t i) { bits[i / 64] |= uint64_t{1} << (i % 64); }

std::vector<ledger::TxPtr> parse_stream(ByteView stream) {
  std::vector<ledger::TxPtr> transactions;
  for (Reader in(stream); !in.rest().empty();) {
    const ByteView bytes = ledger::read_sized(in);
    ledger::TxPtr transaction = ledger::parse_transaction(Bytes(bytes.begin(), bytes.end()));
    if (!transaction) break;
    transactions.push_back(std::move(transaction));
  }
  return transactions;
}

}  // namespace

void GossipSender::add(const ledger::TxPtr& transaction, wire::TxMark mark, Instant now) {
  const size_t size = transaction->bytes().size();
  if (size > kMaxGossipedBytes) return;
  if (batches_.empty() || batches_.back().number != 0 || batches_.back().bytes > kBatchBytes ||
      batches_.back().transactions.size() == wire::TxList::kMaxIds) {
    batches_.push_back({.due = now + kGatherTime});
  }
  batches_.back().transactions.push_back(transaction);
  batches_.back().marks.push_back(mark);
  batches_.back().bytes += size;
  bytes_ += size;
  ++waiting_;
  while (bytes_ > kBacklogBytes) drop(batches_.begin());
}

void GossipSender::drop(std::list<Batch>::iterator batch) {
  bytes_ -= batch->bytes;
  waiting_ -= batch->transactions.size();
  batches_.erase(batch);
}

void GossipSender::list(Batch& batch, wire::Channel& channel, Duration rtt, Instant now) {
  batch.number = ++listings_;
  wire::MarkedTxList message{.list = {.batch = batch.number}};
  for (size_t i = 0; i < batch.transactions.size(); ++i) {
    message.list.ids.push_back(brief_id(batch.transactions[i]->wtxid()));
    if (batch.marks[i].is_public) set_bit(message.is_public, i);
  }
  wire::send_encrypted(channel, message);
  batch.due = now + rtt * 3 / 2 + 50ms * (1 << std::min<uint32_t>(batch.tries++, 5));
}

void GossipSender::want(Batch& batch, size_t index) {
  const ledger::Transaction& transaction = *batch.transactions[index];
  if (batch.wanted.empty() || batch.wanted.back().mark != batch.marks[index] ||
      batch.wanted.back().bytes.size() + transaction.bytes().size() + sizeof(uint32_t) >
          kSliceBytes) {
    batch.wanted.push_back(
        {batch.marks[index], static_cast<uint32_t>(brief_id(transaction.wtxid()))});
  }
  ledger::append_sized(batch.wanted.back().bytes, transaction.bytes());
}

std::vector<ledger::TxPtr> GossipSender::on_want(const wire::TxWant& message, Instant now) {
  const auto batch = std::ranges::find(batches_, message.batch, &Batch::number);
  if (batch == batches_.end() || message.batch == 0 || !batch->wanted.empty()) return {};
  for (size_t i = 0; i < batch->transactions.size(); ++i) {
    if (has_bit(message.wanted, i)) want(*batch, i);
  }
  batch->due = now;
  if (!batch->wanted.empty() && batch->tries <= kMostTries) return {};
  std::vector<ledger::TxPtr> confirmed;
  if (batch->wanted.empty()) confirmed = batch->transactions;
  drop(batch);
  return confirmed;
}

size_t GossipSender::send_slice(Batch& batch, wire::Channel& channel) {
  Stream& stream = batch.wanted.front();
  const auto total = static_cast<uint32_t>(stream.bytes.size());
  const size_t size = std::min<size_t>(kSliceBytes, total - stream.sent);
  const ByteView slice = ByteView(stream.bytes).subspan(stream.sent, size);
  wire::send_encrypted(channel,
                       wire::MarkedTxData{stream.mark, {stream.id, stream.sent, total, slice}});
  stream.sent += size;
  if (stream.sent == total) batch.wanted.pop_front();
  return wire::kMaxDatagram - kSliceBytes + size;
}

Instant GossipSender::advance(wire::Channel& channel, Duration rtt, Instant now, Pacer* pacer) {
  Instant next = kNever;
  auto batch = batches_.begin();
  for (size_t i = 0; i < window_ && batch != batches_.end(); ++i, ++batch) {
    while (!batch->wanted.empty() && (pacer == nullptr || pacer->free_at() <= now + kBurst)) {
      const size_t bytes = send_slice(*batch, channel);
      if (pacer != nullptr) pacer->charge(bytes, now);
    }
    if (batch->wanted.empty() && now >= batch->due) list(*batch, channel, rtt, now);
    next =
        std::min(next, batch->wanted.empty() || pacer == nullptr ? batch->due : pacer->free_at());
  }
  return next;
}

std::optional<wire::TxWant> GossipReceiver::on_list(const wire::MarkedTxList& message,
                                                    uint64_t sender, Instant now) {
  if (asked_.size() > kMostAsked) asked_.clear();
  wire::TxWant want{.batch = message.list.batch};
  bool awaits = false;
  bool wants = false;
  for (size_t i = 0; i < message.list.ids.size(); ++i) {
    const uint64_t id = message.list.ids[i];
    const bool is_public = has_bit(message.is_public, i);
    if (is_public ? mempool_.mark_of(id).is_public : mempool_.find(id) != nullptr) continue;
    Asked& asked = asked_.try_emplace(id, Asked{sender, now + kAskedFor, is_public}).first->second;
    // Nobody's time is renewed, or one sender could keep all others waiting.
    if (is_public && !asked.is_public) asked = {sender, now + kAskedFor, true};
    const bool is_anothers = asked.sender != sender && now < asked.until;
    awaits |= is_anothers && !asked.came;
    wants |= !is_anothers;
    if (!is_anothers) set_bit(want.wanted, i);
  }
  return wants || !awaits ? std::optional(want) : std::nullopt;
}

std::vector<ledger::TxPtr> GossipReceiver::take(ByteView stream) {
  std::vector<ledger::TxPtr> transactions = parse_stream(stream);
  for (const ledger::TxPtr& transaction : transactions) {
    const auto asked = asked_.find(brief_id(transaction->wtxid()));
    if (asked != asked_.end()) asked->second.came = true;
  }
  return transactions;
}

GossipReceiver::Partial& GossipReceiver::partial_for(const wire::MarkedTxData& message,
                                                     uint64_t sender) {
  const auto found = std::ranges::find_if(partials_, [&](const Partial& partial) {
    return partial.sender == sender && partial.mark == message.mark &&
           partial.stream == message.data.stream && partial.total == message.data.total;
  });
  if (found != partials_.end()) {
    partials_.splice(partials_.begin(), partials_, found);
    return partials_.front();
  }
  if (partials_.size() == kMostPartials) {
    boost::unordered_flat_map<uint64_t, size_t> counts;
    size_t most = 0;
    auto loser = partials_.begin();
    for (auto each = partials_.begin(); each != partials_.end(); ++each) {
      if (const size_t count = ++counts[each->sender]; count >= most)
        std::tie(most, loser) = std::pair(count, each);
    }
    partials_.erase(loser);
  }
  return partials_.emplace_front(
      Partial{sender, message.mark, message.data.stream, message.data.total});
}

std::vector<ledger::TxPtr> GossipReceiver::on_data(const wire::MarkedTxData& message,
                                                   uint64_t sender) {
  const wire::TxData& data = message.data;
  if (data.total > kMaxGossipedBytes + sizeof(uint64_t) || data.offset > data.total ||
      data.bytes.empty() || data.bytes.size() > data.total - data.offset) {
    return {};
  }
  if (data.bytes.size() == data.total) return take(data.bytes);
  // Shorter slices would cut what is missing into more pieces than it has datagrams.
  if (data.bytes.size() < kSliceBytes && data.offset + data.bytes.size() != data.total) return {};

  Partial& partial = partial_for(message, sender);
  const auto after = partial.slices.lower_bound(data.offset);
  if ((after != partial.slices.end() && after->first < data.offset + data.bytes.size()) ||
      (after != partial.slices.begin() &&
       std::prev(after)->first + std::prev(after)->second.size() > data.offset)) {
    return {};
  }
  partial.slices.try_emplace(after, data.offset, data.bytes.begin(), data.bytes.end());
  partial.received += data.bytes.size();
  if (partial.received < partial.total) return {};
  Bytes stream;
  for (const auto& [offset, slice] : partial.slices) append(stream, slice);
  partials_.pop_front();
  return take(stream);
}

}  // namespace tessera::transfer
