#include "transfer/gossip.h"

namespace tessera::transfer {
namespace {

constexpr size_t kSliceBytes = wire::MarkedTxData::kSliceBytes;
constexpr size_t kBatchBytes = 64'000;
constexpr size_t kBacklogBytes = size_t{32} << 20;
constexpr Duration kGatherTime = 10ms;  // for a list to fill
constexpr uint32_t kMostTries = 12;

// Long enough for the sender that was asked to answer over a long path.
constexpr Duration kAskedFor = 500ms;
constexpr size_t kMostAsked = 1 << 16;
constexpr size_t kMostPartials = 64;  // 26 MB at worst

bool has_bit(std::span<const uint64_t> bits, size_t i) {
  return (bits[i / 64] >> (i % 64) & 1) != 0;
}
void set_bit(std::span<uint64_t> bits, size_t i) { bits[i / 64] |= uint64_t{1} << (i % 64); }

// Cuts transactions into TxData datagrams.
class StreamWriter {
 public:
  explicit StreamWriter(wire::Channel& channel) : channel_(channel) {}

  // Small transactions share a datagram, so that one lost datagram loses only them.
  void add(const ledger::Transaction& transaction, wire::TxMark mark) {
    if (mark != mark_ ||
        stream_.size() + transaction.bytes().size() + sizeof(uint32_t) > kSliceBytes)
      flush();
    mark_ = mark;
    if (stream_.empty()) id_ = static_cast<uint32_t>(brief_id(transaction.wtxid()));
    ledger::append_sized(stream_, transaction.bytes());
  }
  void flush() {
    const auto total = static_cast<uint32_t>(stream_.size());
    for (uint32_t offset = 0; offset < total; offset += kSliceBytes) {
      const size_t size = std::min<size_t>(kSliceBytes, total - offset);
      wire::send_encrypted(
          channel_,
          wire::MarkedTxData{mark_, {id_, offset, total, ByteView(stream_).subspan(offset, size)}});
    }
    stream_.clear();
  }

 private:
  wire::Channel& channel_;
  Bytes stream_;
  uint32_t id_ = 0;
  wire::TxMark mark_;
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

void GossipSender::add(const ledger::TxPtr& transaction, wire::TxMark mark, Instant now) {
  const size_t size = transaction->bytes().size();
  if (size > kMaxGossipedBytes) return;
  if (batches_.empty() || batches_.back().number != 0 || batches_.back().bytes > kBatchBytes ||
      batches_.back().transactions.size() == wire::TxList::kMaxIds) {
    batches_.push_back({.list_at = now + kGatherTime});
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
  batch.list_at = now + rtt * 3 / 2 + 50ms * (1 << std::min<uint32_t>(batch.tries++, 5));
}

std::vector<ledger::TxPtr> GossipSender::on_want(const wire::TxWant& want, wire::Channel& channel,
                                                 Duration rtt, Instant now) {
  const auto batch = std::ranges::find(batches_, want.batch, &Batch::number);
  if (batch == batches_.end() || want.batch == 0) return {};
  StreamWriter writer(channel);
  bool any = false;
  for (size_t i = 0; i < batch->transactions.size(); ++i) {
    if (!has_bit(want.wanted, i)) continue;
    writer.add(*batch->transactions[i], batch->marks[i]);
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

wire::TxWant GossipReceiver::on_list(const wire::MarkedTxList& message, uint64_t sender,
                                     Instant now) {
  if (asked_.size() > kMostAsked) asked_.clear();
  wire::TxWant want{.batch = message.list.batch};
  for (size_t i = 0; i < message.list.ids.size(); ++i) {
    const uint64_t id = message.list.ids[i];
    const bool is_public = has_bit(message.is_public, i);
    if (is_public ? mempool_.mark_of(id).is_public : mempool_.find(id) != nullptr) continue;
    Asked& asked = asked_.try_emplace(id, Asked{sender, now}).first->second;
    if (asked.sender != sender && now < asked.until && (asked.is_public || !is_public)) continue;
    asked = {sender, now + kAskedFor, is_public};
    set_bit(want.wanted, i);
  }
  return want;
}

std::vector<ledger::TxPtr> GossipReceiver::on_data(const wire::MarkedTxData& message,
                                                   uint64_t sender) {
  const wire::TxData& data = message.data;
  if (data.total > kMaxGossipedBytes + sizeof(uint64_t) || data.offset > data.total ||
      data.bytes.size() > data.total - data.offset) {
    return {};
  }
  if (data.bytes.size() == data.total) return parse_stream(data.bytes);
  // Shorter slices would cut what is missing into more pieces than it has datagrams.
  if (data.bytes.size() < kSliceBytes && data.offset + data.bytes.size() != data.total) return {};

  const auto found = std::ranges::find_if(partials_, [&](const Partial& partial) {
    return partial.sender == sender && partial.mark == message.mark &&
           partial.stream == data.stream && partial.bytes.size() == data.total;
  });
  if (found != partials_.end()) {
    partials_.splice(partials_.begin(), partials_, found);
  } else {
    if (partials_.size() == kMostPartials) partials_.pop_back();
    partials_.push_front(
        {sender, message.mark, data.stream, Bytes(data.total), RangeSet({0, data.total})});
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
