#include "transfer/gossip.h"

namespace tessera::transfer {
namespace {

constexpr size_t kSliceBytes = wire::kMaxPayload - 3 * sizeof(uint32_t);
constexpr size_t kBatchBytes = 64'000;
constexpr size_t kBacklogBytes = size_t{32} << 20;
constexpr Duration kGatherTime = 10ms;  // for a list to fill
constexpr uint32_t kMostTries = 12;

// Long enough for the sender that was asked to answer over a long path.
constexpr Duration kAskedFor = 500ms;
constexpr size_t kMostAsked = 1 << 16;
constexpr size_t kMostPartials = 64;  // 26 MB at worst

// Cuts transactions into TxData datagrams.
class StreamWriter {
 public:
  explicit StreamWriter(wire::Channel& channel) : channel_(channel) {}

  // Small transactions share a datagram, so that one lost datagram loses only them.
  void add(const ledger::Transaction& transaction) {
    if (stream_.size() + transaction.bytes().size() + sizeof(uint32_t) > kSliceBytes) flush();
    if (stream_.empty()) id_ = static_cast<uint32_t>(brief_id(transaction.wtxid()));
    ledger::append_sized(stream_, transaction.bytes());
  }
  void flush() {
    const auto total = static_cast<uint32_t>(stream_.size());
    for (uint32_t offset = 0; offset < total; offset += kSliceBytes) {
      const size_t size = std::min<size_t>(kSliceBytes, total - offset);
      channel_.send(wire::TxData{id_, offset, total, ByteView(stream_).subspan(offset, size)});
    }
    stream_.clear();
  }

 private:
  wire::Channel& channel_;
  Bytes stream_;
  uint32_t id_ = 0;
};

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

void GossipSender::add(const ledger::TxPtr& transaction, Instant now) {
  const size_t size = transaction->bytes().size();
  if (size > kMaxGossipedBytes) return;
  if (batches_.empty() || batches_.back().number != 0 || batches_.back().bytes > kBatchBytes ||
      batches_.back().transactions.size() == wire::TxList::kMaxIds) {
    batches_.push_back({.list_at = now + kGatherTime});
  }
  batches_.back().transactions.push_back(transaction);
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
  wire::TxList message{.batch = batch.number};
  for (const ledger::TxPtr& transaction : batch.transactions) {
    message.ids.push_back(brief_id(transaction->wtxid()));
  }
  channel.send(message);
  batch.list_at = now + rtt * 3 / 2 + 50ms * (1 << std::min<uint32_t>(batch.tries++, 5));
}

std::vector<ledger::TxPtr> GossipSender::on_want(const wire::TxWant& want, wire::Channel& channel,
                                                 Duration rtt, Instant now) {
  const auto batch = std::ranges::find(batches_, want.batch, &Batch::number);
  if (batch == batches_.end() || want.batch == 0) return {};
  StreamWriter writer(channel);
  bool any = false;
  for (size_t i = 0; i < batch->transactions.size(); ++i) {
    if ((want.wanted[i / 64] >> (i % 64) & 1) == 0) continue;
    writer.add(*batch->transactions[i]);
    any = true;
  }
  writer.flush();
  if (any && batch->tries < kMostTries) {
    list(*batch, channel, rtt, now);
    return {};
  }
  std::vector<ledger::TxPtr> confirmed;
  if (!any) confirmed = batch->transactions;
  drop(batch);
  return confirmed;
}

Instant GossipSender::advance(wire::Channel& channel, Duration rtt, Instant now) {
  Instant next = kNever;
  auto batch = batches_.begin();
  for (size_t i = 0; i < window_ && batch != batches_.end(); ++i, ++batch) {
    if (now >= batch->list_at) list(*batch, channel, rtt, now);
    next = std::min(next, batch->list_at);
  }
  return next;
}

wire::TxWant GossipReceiver::on_list(const wire::TxList& list, uint64_t sender, Instant now) {
  if (asked_.size() > kMostAsked) asked_.clear();
  wire::TxWant want{.batch = list.batch};
  for (size_t i = 0; i < list.ids.size(); ++i) {
    if (mempool_.find(list.ids[i])) continue;
    Asked& asked = asked_.try_emplace(list.ids[i], Asked{sender, now}).first->second;
    if (asked.sender != sender && now < asked.until) continue;
    asked = {sender, now + kAskedFor};
    want.wanted[i / 64] |= uint64_t{1} << (i % 64);
  }
  return want;
}

std::vector<ledger::TxPtr> GossipReceiver::on_data(const wire::TxData& data, uint64_t sender) {
  if (data.total > kMaxGossipedBytes + sizeof(uint64_t) || data.offset > data.total ||
      data.bytes.size() > data.total - data.offset) {
    return {};
  }
  if (data.bytes.size() == data.total) return parse_stream(data.bytes);

  const auto found = std::ranges::find_if(partials_, [&](const Partial& partial) {
    return partial.sender == sender && partial.stream == data.stream &&
           partial.bytes.size() == data.total;
  });
  if (found != partials_.end()) {
    partials_.splice(partials_.begin(), partials_, found);
  } else {
    if (partials_.size() == kMostPartials) partials_.pop_back();
    partials_.push_front({sender, data.stream, Bytes(data.total), RangeSet({0, data.total})});
  }
  Partial& partial = partials_.front();
  copy_bytes(data.bytes, ByteSpan(partial.bytes).subspan(data.offset));
  partial.missing.remove({data.offset, data.offset + static_cast<uint32_t>(data.bytes.size())});
  if (!partial.missing.empty()) return {};
  std::vector<ledger::TxPtr> transactions = parse_stream(partial.bytes);
  partials_.pop_front();
  return transactions;
}

}  // namespace tessera::transfer
