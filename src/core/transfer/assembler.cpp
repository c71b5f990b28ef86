#include "transfer/assembler.h"

#include "transfer/segments.h"
#include "transfer/sketch.h"

namespace tessera::transfer {
namespace {

class OwnBuffer final : public PartBuffer {
 public:
  explicit OwnBuffer(size_t size) : bytes_(size) {}

  void write(uint32_t offset, ByteView bytes) override {
    assert(offset + bytes.size() <= bytes_.size());
    copy_bytes(bytes, ByteSpan(bytes_).subspan(offset));
  }
  ByteView bytes() override { return bytes_; }
  ledger::ParsedBlock parse() override {
    ledger::ParsedBlock parsed = ledger::parse_block(std::move(bytes_), filled_from);
    bytes_ = std::move(parsed.refused);
    return parsed;
  }

 private:
  Bytes bytes_;
};

// For each slot, the one known transaction that has its short id and its size, if there is just
// one.
std::vector<ledger::TxPtr> match(const Sketch& sketch, const ledger::Hash& block,
                                 const Mempool& mempool) {
  boost::unordered_flat_map<uint64_t, uint32_t> slot_of;
  slot_of.reserve(sketch.slots.size());
  for (uint32_t i = 0; i < sketch.slots.size(); ++i) slot_of.emplace(sketch.slots[i].short_id, i);

  // The transactions are cold, so they are asked for here and read only once all are on their way.
  std::vector<std::pair<uint32_t, const ledger::TxPtr*>> candidates;
  candidates.reserve(sketch.slots.size());
  const std::vector<uint64_t> ids = short_ids(block, mempool.wtxids());
  for (size_t i = 0; i < ids.size(); ++i) {
    const auto found = slot_of.find(ids[i]);
    if (found == slot_of.end()) continue;
    const ledger::TxPtr& transaction = mempool.transactions()[i];
    __builtin_prefetch(transaction.get());
    candidates.emplace_back(found->second, &transaction);
  }

  std::vector<ledger::TxPtr> matches(sketch.slots.size());
  std::vector<uint32_t> ambiguous;
  for (const auto& [slot, transaction] : candidates) {
    const ByteView bytes = (*transaction)->bytes();
    if (bytes.size() != sketch.slots[slot].range.size()) continue;
    __builtin_prefetch(bytes.data());
    if (matches[slot] != nullptr) ambiguous.push_back(slot);
    matches[slot] = *transaction;
  }
  for (const uint32_t slot : ambiguous) matches[slot] = nullptr;
  return matches;
}

}  // namespace

ledger::ParsedBlock PartBuffer::parse() {
  const ByteView part = bytes();
  return ledger::parse_block(Bytes(part.begin(), part.end()), filled_from);
}

std::unique_ptr<PartBuffer> Assembler::make_buffer(const wire::BlockInfo& info, wire::Part part) {
  return std::make_unique<OwnBuffer>(part == wire::Part::body ? info.body_bytes
                                                              : info.sketch_bytes);
}

RangeSet Assembler::fill(const wire::BlockInfo& info, PartBuffer& sketch, PartBuffer& body) {
  const std::optional<Sketch> parsed = parse_sketch(info, sketch.bytes());
  if (!parsed || mempool_ == nullptr) return RangeSet({0, info.body_bytes});
  body.write(0, parsed->prefix);
  auto matches = match(*parsed, info.header.hash(), *mempool_);
  RangeSet unknown;
  for (size_t i = 0; i < matches.size(); ++i) {
    const Range range = parsed->slots[i].range;
    if (matches[i] == nullptr) {
      unknown.add(range);
    } else {
      body.write(range.begin, matches[i]->bytes());
    }
  }
  matches.insert(matches.begin(), nullptr);  // the coinbase
  body.filled_from = std::move(matches);
  return unknown;
}

bool Assembler::segment_matches(const wire::BlockInfo& info, PartBuffer& body, size_t index) {
  return segment_digest(body.bytes(), index) == info.digests[index];
}

ledger::ParsedBlock Assembler::finish(const wire::BlockInfo& info, PartBuffer& body) {
  if (Reader(body.bytes()).get<ledger::Header>() != info.header) {
    return {nullptr, ledger::BodyFault::malformed};
  }
  ledger::ParsedBlock parsed = body.parse();
  if (parsed.fault != ledger::BodyFault::wrong_witness_commitment ||
      info.header.time >= witness_time_) {
    return parsed;
  }
  const ByteView bytes = body.bytes();
  return ledger::parse_block(Bytes(bytes.begin(), bytes.end()), body.filled_from, witness_time_);
}

std::optional<wire::Announcement> Assembler::verify_announcement(ByteView signed_announcement,
                                                                 const wire::Roster& roster) {
  return wire::verify<wire::Announcement>(signed_announcement, roster);
}

}  // namespace tessera::transfer
