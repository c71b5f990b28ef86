#include "swarm/shared_assembler.h"

#include <ranges>

#include "transfer/coding/page.h"
#include "transfer/coding/recipe.h"

namespace tessera::swarm {
namespace {

using transfer::RangeSet;
using wire::Range;

// Eight relays sign about this many announcements in two minutes.
constexpr size_t kCachedStatements = 4096;
// Eight relays make this many pages in two seconds at most.
constexpr size_t kCachedOverlaps = 64;
constexpr size_t kLatestBodies = 4;

class ComparingBuffer final : public transfer::PartBuffer {
 public:
  ComparingBuffer(const KnownBlocks& blocks, SharedChecks& checks, const wire::BlockInfo& info,
                  wire::Part part, Counters& counters)
      : blocks_(blocks),
        checks_(checks),
        block_(info.header.hash()),
        is_body_(part == wire::Part::body),
        size_(is_body_ ? info.body_bytes : info.sketch_bytes),
        counters_(counters) {}

  void write(uint32_t offset, ByteView bytes) override {
    assert(offset + bytes.size() <= size_);
    if (bytes.empty()) return;
    look_up();
    if (!own_) {
      counters_.compared_bytes += bytes.size();
      const uint8_t* truth = &truth_[offset];
      if (truth == bytes.data() || std::memcmp(truth, bytes.data(), bytes.size()) == 0) {
        return mark_true({offset, offset + static_cast<uint32_t>(bytes.size())});
      }
      make_private();
    }
    copy_bytes(bytes, ByteSpan(*own_).subspan(offset));
  }

  ByteView bytes() override { return shared() ? truth_ : ByteView(*own_); }

  const KnownBlock* known() {
    look_up();
    return known_;
  }
  bool shared() {
    look_up();
    return !own_;
  }

  // Writes the true bytes of this range, if the block is known.
  void write_true(Range range) {
    if (range.size() == 0) return;
    if (shared()) return mark_true(range);
    write(range.begin, known_->block->bytes().subspan(range.begin, range.size()));
  }

  // Whether every byte was written and is true. If not, bytes() is from now on only what was.
  bool settle() { return settle({0, size_}); }
  bool settle(Range range) {
    look_up();
    close_run();
    uint32_t written = 0;
    written_.for_each_within(range, [&](Range part) { written += part.size(); });
    if (!own_ && written != range.size()) make_private();
    return !own_;
  }

  // Whether this range holds the true bytes, though wrong ones may have been written before.
  bool is_true(Range range) {
    if (settle(range)) return known_ != nullptr;
    if (truth_.size() != size_) return false;
    counters_.compared_bytes += range.size();
    return std::memcmp(truth_.data() + range.begin, own_->data() + range.begin, range.size()) == 0;
  }

 private:
  // As late as can be, since a page may become known meanwhile. The buffer is private from then on
  // unless the true part has its size.
  void look_up() {
    if (std::exchange(looked_up_, true)) return;
    known_ = checks_.find(block_, blocks_);
    if (known_ != nullptr) truth_ = is_body_ ? known_->block->bytes() : ByteView(known_->sketch);
    if (truth_.size() != size_) make_private();
  }

  // A run of neighbours costs one entry in the set.
  void mark_true(Range range) {
    if (range.begin != run_.end) {
      close_run();
      run_.begin = range.begin;
    }
    run_.end = range.end;
  }

  void close_run() {
    if (run_.size() > 0) written_.add(run_);
    run_ = {};
  }

  void make_private() {
    close_run();
    ++counters_.private_copies;
    own_.emplace(size_);
    for (const Range& range : written_.ranges()) {
      std::memcpy(&(*own_)[range.begin], &truth_[range.begin], range.size());
    }
  }

  const KnownBlocks& blocks_;
  SharedChecks& checks_;
  ledger::Hash block_;
  bool is_body_;
  bool looked_up_ = false;
  const KnownBlock* known_ = nullptr;
  ByteView truth_;
  uint32_t size_;
  Range run_;
  RangeSet written_;
  std::optional<Bytes> own_;
  Counters& counters_;
};

ComparingBuffer& ours(transfer::PartBuffer& buffer) {
  return dynamic_cast<ComparingBuffer&>(buffer);
}

// Writes what a mempool and a stock have of these slots, and the true bytes between them. Returns
// the rest. `in_stock` has a bit for each slot, or is empty.
template <class Indices>
RangeSet fill_known(const SketchMatch& match, const Indices& indices, MempoolShare mempool,
                    std::span<const uint64_t> in_stock, uint32_t body_bytes,
                    ComparingBuffer& buffer) {
  RangeSet missing;
  auto run = static_cast<uint32_t>(match.prefix.size());  // From here on, all were held and true.
  for (const size_t index : indices) {
    const SketchMatch::Slot& slot = match.slots[index];
    const bool held = slot.transaction != nullptr &&
                      (slot.in_every_mempool ? mempool.any()
                                             : mempool.for_block(slot.spread_with).holds(slot.tag));
    if (held ? slot.is_true : !in_stock.empty() && (in_stock[index / 64] >> index % 64 & 1) != 0)
      continue;
    buffer.write_true({std::exchange(run, slot.range.end), slot.range.begin});
    if (held) {
      buffer.write(slot.range.begin, slot.transaction->bytes());
    } else {
      missing.add(slot.range);
    }
  }
  buffer.write_true({run, body_bytes});
  return missing;
}

// Of `known`, a bit each; empty if there are none.
std::vector<uint64_t> common_slots(const KnownBlock& known, const KnownBlock& other) {
  std::vector<uint64_t> bits;
  for (size_t i = 0; i < known.numbers.size(); ++i) {
    if (known.numbers[i] >= other.has_number.size() || !other.has_number[known.numbers[i]])
      continue;
    bits.resize(known.numbers.size() / 64 + 1);
    bits[i / 64] |= uint64_t{1} << i % 64;
  }
  return bits;
}

template <class Statement, class Verify>
std::optional<Statement> verify_once(Verified<Statement>& cache, ByteView bytes,
                                     const wire::Roster& roster, Verify verify) {
  if (bytes.size() < sizeof(wire::Signature)) return std::nullopt;
  const auto key = Reader(bytes.last(sizeof(uint64_t))).get<uint64_t>() + roster.serial();
  const auto found = cache.find(key);
  if (found != cache.end() && std::ranges::equal(found->second.first, bytes))
    return found->second.second;
  auto statement = verify();
  if (cache.size() == kCachedStatements) cache.clear();
  cache[key] = {{bytes.begin(), bytes.end()}, statement};
  return statement;
}

}  // namespace

std::optional<wire::Announcement> SharedChecks::verify(ByteView bytes, const wire::Roster& roster) {
  return verify_once(announcements_, bytes, roster, [&] {
    const auto announcement = wire::verify<wire::Announcement>(bytes, roster);
    if (announcement) on_new_(*announcement);
    return announcement;
  });
}

std::optional<wire::Attestation> SharedChecks::verify_attestation(ByteView bytes,
                                                                  const wire::Roster& roster) {
  const auto verify = [&] { return wire::verify<wire::Attestation>(bytes, roster); };
  return verify_once(attestations_, bytes, roster, [&] {
    if (all_threads_ == nullptr) return verify();
    // Another thread may have been put to sleep with it.
    const std::unique_lock lock(all_threads_->mutex, std::try_to_lock);
    return lock ? verify_once(all_threads_->verified, bytes, roster, verify) : verify();
  });
}

std::optional<wire::Finding> SharedChecks::verify_finding(ByteView bytes,
                                                          const wire::Roster& roster) {
  return verify_once(findings_, bytes, roster,
                     [&] { return wire::verify<wire::Finding>(bytes, roster); });
}

bool SharedChecks::is_valid_pagination(ByteView bytes, const wire::Roster& roster) {
  const auto verify = [&] { return wire::verify<wire::Pagination>(bytes, roster); };
  return verify_once(paginations_, bytes, roster, verify).has_value();
}

bool SharedChecks::is_valid_extent(ByteView bytes, const wire::Roster& roster) {
  const auto verify = [&] { return wire::verify<wire::Extent>(bytes, roster); };
  return verify_once(extents_, bytes, roster, verify).has_value();
}

std::optional<wire::Manifest> SharedChecks::verify_manifest(ByteView bytes,
                                                            const wire::Roster& roster) {
  return verify_once(manifests_, bytes, roster,
                     [&] { return transfer::Assembler().verify_manifest(bytes, roster); });
}

transfer::PreparedBlockPtr SharedChecks::prepare(const ledger::BlockPtr& block) {
  transfer::PreparedBlockPtr& prepared = prepared_[block.get()];
  if (prepared) return prepared;
  prepared = std::make_shared<transfer::PreparedBlock>(block);
  if (latest_bodies_.size() == kLatestBodies) latest_bodies_.pop_back();
  latest_bodies_.push_front(block->bytes());
  return prepared;
}

std::vector<uint64_t> SharedChecks::slots_in(const KnownBlock& known,
                                             std::span<const ledger::Block* const> sources,
                                             const KnownBlocks& blocks) {
  auto overlaps = std::ranges::find(overlaps_, &known, &Overlaps::known);
  if (overlaps == overlaps_.end()) {
    if (overlaps_.size() == kCachedOverlaps) overlaps_.pop_back();
    overlaps = overlaps_.insert(overlaps_.begin(), {&known});
  }
  std::vector<uint64_t> all;
  for (const ledger::Block* source : sources) {
    auto its = overlaps->by_source.find(source);
    if (its == overlaps->by_source.end()) {
      // The address of any other block may be used again.
      const KnownBlock* other = find(source->hash(), blocks);
      if (other == nullptr || other->block.get() != source) continue;
      its = overlaps->by_source.emplace(source, common_slots(known, *other)).first;
    }
    const std::vector<uint64_t>& bits = its->second;
    all.resize(std::max(all.size(), bits.size()));
    for (size_t i = 0; i < bits.size(); ++i) all[i] |= bits[i];
  }
  return all;
}

const KnownBlock* SharedChecks::find(const ledger::Hash& block, const KnownBlocks& blocks) {
  if (const auto found = found_.find(block); found != found_.end()) return found->second;
  const KnownBlock* known = blocks.find(block);
  if (known != nullptr) found_.emplace(block, known);
  return known;
}

std::unique_ptr<transfer::PartBuffer> SharedAssembler::make_buffer(const wire::BlockInfo& info,
                                                                   wire::Part part) {
  return std::make_unique<ComparingBuffer>(blocks_, checks_, info, part, counters_);
}

std::vector<uint64_t> SharedAssembler::slots_in_stock(const KnownBlock& known) {
  return checks_.slots_in(known, stock().sources_for(known.block->header()), blocks_);
}

RangeSet SharedAssembler::fill(const wire::BlockInfo& info, transfer::PartBuffer& sketch,
                               transfer::PartBuffer& body) {
  const bool sketch_shared = ours(sketch).settle();
  if (!sketch_shared && transfer::is_page(info.header)) blocks_.find_page(info, sketch.bytes());
  ComparingBuffer& buffer = ours(body);
  const KnownBlock* known = buffer.known();
  const bool as_known = known != nullptr && buffer.shared() &&
                        (sketch_shared || std::ranges::equal(sketch.bytes(), known->sketch));
  std::optional<SketchMatch> own_match;
  if (!as_known) own_match = blocks_.match(info, sketch.bytes(), known);
  const std::optional<SketchMatch>& match = as_known ? known->match : own_match;
  if (!match) return RangeSet({0, info.body_bytes});

  buffer.write(0, match->prefix);
  return fill_known(
      *match, std::views::iota(size_t{0}, match->slots.size()), mempool_.for_block(known),
      as_known ? slots_in_stock(*known) : std::vector<uint64_t>(), info.body_bytes, buffer);
}

std::optional<RangeSet> SharedAssembler::follow(const wire::BlockInfo& info, ByteView recipe,
                                                transfer::PartBuffer& body) {
  ComparingBuffer& buffer = ours(body);
  const KnownBlock* known = buffer.known();
  const auto pages = transfer::pages_of_recipe(recipe, stock());
  const bool comparable = pages && buffer.shared() && known->match;
  const auto* left = comparable ? checks_.recipes().slots_left_by(blocks_.recipes(), *known->block,
                                                                  info, recipe, *pages)
                                : nullptr;
  if (left == nullptr) return Assembler::follow(info, recipe, body);
  counters_.compared_bytes += recipe.size();
  buffer.write(0, known->match->prefix);
  return fill_known(*known->match, *left, mempool_.for_block(known),
                    left->empty() ? std::vector<uint64_t>() : slots_in_stock(*known),
                    info.body_bytes, buffer);
}

bool SharedAssembler::segment_matches(const wire::BlockInfo& info, transfer::PartBuffer& body,
                                      size_t index) {
  ComparingBuffer& buffer = ours(body);
  if (!buffer.is_true(transfer::segment_range(info.body_bytes, index))) {
    return Assembler::segment_matches(info, body, index);
  }
  return checks_.prepare(buffer.known()->block)->info().digests[index] == info.digests[index];
}

transfer::PreparedBlockPtr SharedAssembler::prepare(const ledger::BlockPtr& block) {
  const KnownBlock* known = checks_.find(block->hash(), blocks_);
  return known != nullptr && known->block == block ? checks_.prepare(block)
                                                   : Assembler::prepare(block);
}

transfer::CodedObjectPtr SharedAssembler::find_object(const ledger::Hash& block,
                                                      const wire::ObjectInfo& info) {
  const KnownBlock* known = checks_.find(block, blocks_);
  return checks_.objects().find(blocks_.objects(), info, known != nullptr ? known->block : nullptr);
}

std::unique_ptr<transfer::StripeBuffer> SharedAssembler::make_stripe(const ledger::Hash& block,
                                                                     const wire::ObjectInfo& info,
                                                                     size_t index) {
  const transfer::CodedObjectPtr truth = find_object(block, info);
  return truth ? make_comparing_stripe(*truth, index, counters_)
               : Assembler::make_stripe(block, info, index);
}

transfer::CodedObjectPtr SharedAssembler::restore(const wire::ObjectInfo& info,
                                                  const transfer::StripeSet& stripes) {
  if (auto known = checks_.objects().find(blocks_.objects(), info, nullptr)) return known;
  const transfer::CodedObjectPtr own = Assembler::restore(info, stripes);
  return blocks_.objects().add(info, own->bytes())
             ? checks_.objects().find(blocks_.objects(), info, nullptr)
             : own;
}

transfer::CodedObjectPtr SharedAssembler::code_body(const ledger::BlockPtr& block,
                                                    const wire::ObjectInfo& info) {
  const KnownBlock* known = checks_.find(block->hash(), blocks_);
  auto shared =
      known != nullptr && known->block == block ? find_object(block->hash(), info) : nullptr;
  return shared ? shared : Assembler::code_body(block, info);
}

ledger::ParsedBlock SharedAssembler::finish(const wire::BlockInfo& info,
                                            transfer::PartBuffer& body) {
  ComparingBuffer& buffer = ours(body);
  if (buffer.is_true({0, info.body_bytes})) return {buffer.known()->block};
  if (!transfer::is_page(info.header)) return Assembler::finish(info, body);
  // Every page in a stock is the known one, so that its address stands for its bytes.
  const KnownBlock* page = checks_.find(info.header.hash(), blocks_);
  if (page != nullptr && std::ranges::equal(body.bytes(), page->block->bytes()))
    return {page->block};
  ledger::ParsedBlock parsed = Assembler::finish(info, body);
  if (parsed.block) parsed.block = blocks_.add_page(parsed.block)->block;
  return parsed;
}

}  // namespace tessera::swarm
