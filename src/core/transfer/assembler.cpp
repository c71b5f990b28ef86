#include "transfer/assembler.h"

#include <bitset>

#include "transfer/coding/recipe.h"
#include "transfer/coding/segments.h"
#include "wire/extent.h"
#include "wire/signed_pages.h"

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

// A mempool's transactions are cold. So many are copied in the time that one takes to come.
constexpr size_t kFetchedAhead = 8;

[[gnu::always_inline]] inline void prefetch(const ledger::TxPtr& transaction) {
  constexpr size_t kLineBytes = 64;
  for (size_t at = 0; transaction && at < transaction->bytes().size(); at += kLineBytes)
    __builtin_prefetch(&transaction->bytes()[at]);
}

constexpr size_t kSieveBits = size_t{1} << 17;
using SlotOfId = boost::unordered_flat_map<uint64_t, uint32_t>;

// For each slot, the one transaction of the mempool that has its short id and its size, if there is
// just one.
std::vector<ledger::TxPtr> match(std::span<const Sketch::Slot> slots, const SlotOfId& slot_of,
                                 const ledger::Hash& block, const Mempool& mempool) {
  // The transactions are cold, so they are asked for here and read only once all are on their way.
  std::vector<std::pair<uint32_t, const ledger::TxPtr*>> candidates;
  candidates.reserve(slots.size());
  const std::vector<uint64_t> ids = short_ids(block, mempool.wtxids());
  // A mempool has many times as many as a page. This sieve drops most of those with no branch.
  std::bitset<kSieveBits> sieve;
  for (const Sketch::Slot& slot : slots) sieve.set(slot.short_id % kSieveBits);
  std::vector<uint32_t> likely(ids.size() + 1);
  size_t count = 0;
  for (uint32_t i = 0; i < ids.size(); ++i) {
    likely[count] = i;
    count += sieve[ids[i] % kSieveBits] ? 1 : 0;
  }
  for (const uint32_t i : std::span(likely).first(count)) {
    const auto found = slot_of.find(ids[i]);
    if (found == slot_of.end()) continue;
    const ledger::TxPtr& transaction = mempool.transactions()[i];
    __builtin_prefetch(transaction.get());
    candidates.emplace_back(found->second, &transaction);
  }

  std::vector<ledger::TxPtr> matches(slots.size());
  std::vector<uint32_t> ambiguous;
  for (const auto& [slot, transaction] : candidates) {
    const ByteView bytes = (*transaction)->bytes();
    if (bytes.size() != slots[slot].range.size()) continue;
    if (matches[slot] != nullptr) ambiguous.push_back(slot);
    matches[slot] = *transaction;
  }
  for (const uint32_t slot : ambiguous) matches[slot] = nullptr;
  return matches;
}

// Writes what `source` has of the slots that are still `open`, and closes them.
void copy_from(const ledger::Block& source, std::span<const Sketch::Slot> slots, SlotOfId& open,
               const ledger::Hash& block, PartBuffer& body, RangeSet& unknown) {
  const std::vector<ledger::BlockTx>& transactions = source.transactions();
  const std::vector<uint64_t> ids = short_ids(block, source);
  for (size_t i = 0; i < ids.size(); ++i) {
    const auto found = open.find(ids[i]);
    if (found == open.end() || slots[found->second].range.size() != transactions[i].size) continue;
    body.write(slots[found->second].range.begin, source.bytes(transactions[i]));
    body.filled_from.add(slots[found->second].range.begin, source, {&transactions[i], 1});
    unknown.remove(slots[found->second].range);
    open.erase(found);
  }
}

}  // namespace

std::unique_ptr<PartBuffer> make_own_buffer(size_t size) {
  return std::make_unique<OwnBuffer>(size);
}

ledger::ParsedBlock PartBuffer::parse() {
  const ByteView part = bytes();
  return ledger::parse_block(Bytes(part.begin(), part.end()), filled_from);
}

std::unique_ptr<PartBuffer> Assembler::make_buffer(const wire::BlockInfo& info, wire::Part part) {
  return make_own_buffer(part == wire::Part::body ? info.body_bytes : info.sketch_bytes);
}

RangeSet Assembler::fill_slots(const wire::BlockInfo& info, std::span<const Sketch::Slot> slots,
                               PartBuffer& body) {
  if (slots.empty()) return {};
  const ledger::Hash block = info.header.hash();
  SlotOfId open;
  open.reserve(slots.size());
  for (uint32_t i = 0; i < slots.size(); ++i) open.emplace(slots[i].short_id, i);
  std::vector<ledger::TxPtr> from_mempool;
  if (mempool_ != nullptr) from_mempool = match(slots, open, block, *mempool_);
  from_mempool.resize(slots.size());
  RangeSet unknown;
  open.clear();
  body.filled_from.reserve(slots.size());
  for (size_t i = 0; i < slots.size(); ++i) {
    if (i + kFetchedAhead < slots.size()) prefetch(from_mempool[i + kFetchedAhead]);
    if (from_mempool[i] == nullptr) {
      unknown.add(slots[i].range);
      open.emplace(slots[i].short_id, i);
    } else {
      body.write(slots[i].range.begin, from_mempool[i]->bytes());
      body.filled_from.add(slots[i].range.begin, std::move(from_mempool[i]));
    }
  }
  for (const ledger::Block* source : stock_.sources_for(info.header)) {
    if (!open.empty()) copy_from(*source, slots, open, block, body, unknown);
  }
  return unknown;
}

RangeSet Assembler::fill(const wire::BlockInfo& info, PartBuffer& sketch, PartBuffer& body) {
  const std::optional<Sketch> parsed = parse_sketch(info, sketch.bytes());
  if (!parsed) return RangeSet({0, info.body_bytes});
  body.write(0, parsed->prefix);
  body.filled_from = {};
  return fill_slots(info, parsed->slots, body);
}

std::optional<RangeSet> Assembler::follow(const wire::BlockInfo& info, ByteView recipe,
                                          PartBuffer& body) {
  const auto pages = pages_of_recipe(recipe, stock_);
  std::optional<Recipe> parsed = pages ? parse_recipe(info, recipe, *pages) : std::nullopt;
  if (!parsed) return std::nullopt;
  for (const Recipe::Piece& piece : parsed->pieces) body.write(piece.offset, piece.bytes);
  body.filled_from = std::move(parsed->from_pages);
  return fill_slots(info, parsed->slots, body);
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

bool Assembler::is_valid_pagination(ByteView signed_pagination, const wire::Roster& roster) {
  return wire::verify<wire::Pagination>(signed_pagination, roster).has_value();
}

bool Assembler::is_valid_extent(ByteView signed_extent, const wire::Roster& roster) {
  return wire::verify<wire::Extent>(signed_extent, roster).has_value();
}

std::optional<wire::Manifest> Assembler::verify_manifest(ByteView signed_manifest,
                                                         const wire::Roster& roster) {
  const auto said = wire::peek<wire::Manifest>(signed_manifest);
  if (!said) return std::nullopt;
  const uint32_t bytes = said->info.body_bytes;
  if (bytes <= sizeof(ledger::Header) || bytes > roster.chain.max_block_bytes ||
      said->body.bytes != bytes ||
      std::max(said->head.bytes, said->info.sketch_bytes) > bytes / 2) {
    return std::nullopt;
  }
  return wire::verify<wire::Manifest>(signed_manifest, roster);
}

std::unique_ptr<StripeBuffer> Assembler::make_stripe(const ledger::Hash& /*block*/,
                                                     const wire::ObjectInfo& info, size_t index) {
  return std::make_unique<StripeBuffer>(StripeLayout(info.bytes), info.digests.at(index));
}

CodedObjectPtr Assembler::code_body(const ledger::BlockPtr& block, const wire::ObjectInfo& info) {
  if (block->bytes().size() != info.bytes) return nullptr;
  return std::make_shared<CodedObject>(block, block->bytes(), info);
}

}  // namespace tessera::transfer
