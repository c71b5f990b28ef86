#include "swarm/shared_assembler.h"

namespace tessera::swarm {
namespace {

using transfer::RangeSet;
using wire::Range;

// Eight relays sign about this many announcements in two minutes.
constexpr size_t kCachedStatements = 4096;

class ComparingBuffer final : public transfer::PartBuffer {
 public:
  // It is private from the start unless `truth` has `size` bytes.
  ComparingBuffer(const KnownBlock* known, ByteView truth, uint32_t size, Counters& counters)
      : known_(known), truth_(truth), size_(size), counters_(counters) {
    if (truth.size() != size) make_private();
  }

  void write(uint32_t offset, ByteView bytes) override {
    assert(offset + bytes.size() <= size_);
    if (bytes.empty()) return;
    if (!own_) {
      counters_.compared_bytes += bytes.size();
      if (std::memcmp(&truth_[offset], bytes.data(), bytes.size()) == 0) {
        return mark_true({offset, offset + static_cast<uint32_t>(bytes.size())});
      }
      make_private();
    }
    copy_bytes(bytes, ByteSpan(*own_).subspan(offset));
  }

  ByteView bytes() override { return own_ ? ByteView(*own_) : truth_; }

  const KnownBlock* known() const { return known_; }
  bool shared() const { return !own_; }

  // Writes the true bytes of this range, if the block is known.
  void write_true(Range range) {
    if (range.size() == 0) return;
    if (!own_) return mark_true(range);
    write(range.begin, known_->block->bytes().subspan(range.begin, range.size()));
  }

  // Whether every byte was written and is true. If not, bytes() is from now on only what was.
  bool settle() { return settle({0, size_}); }
  bool settle(Range range) {
    close_run();
    uint32_t written = 0;
    written_.for_each_within(range, [&](Range part) { written += part.size(); });
    if (!own_ && written != range.size()) make_private();
    return !own_;
  }

 private:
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

  const KnownBlock* known_;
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

template <class Statement, class Cache, class OnNew>
std::optional<Statement> verify_once(Cache& cache, ByteView bytes, const wire::Roster& roster,
                                     OnNew on_new) {
  if (bytes.size() < sizeof(wire::Signature)) return std::nullopt;
  const auto key = Reader(bytes.last(sizeof(uint64_t))).get<uint64_t>();
  const auto found = cache.find(key);
  if (found != cache.end() && std::ranges::equal(found->second.first, bytes))
    return found->second.second;
  auto statement = wire::verify<Statement>(bytes, roster);
  if (cache.size() == kCachedStatements) cache.clear();
  cache[key] = {{bytes.begin(), bytes.end()}, statement};
  if (statement) on_new(*statement);
  return statement;
}

}  // namespace

std::optional<wire::Announcement> SharedChecks::verify(ByteView bytes, const wire::Roster& roster) {
  return verify_once<wire::Announcement>(announcements_, bytes, roster, std::cref(on_new_));
}

std::optional<wire::Attestation> SharedChecks::verify_attestation(ByteView bytes,
                                                                  const wire::Roster& roster) {
  return verify_once<wire::Attestation>(attestations_, bytes, roster, [](const auto&) {});
}

transfer::PreparedBlockPtr SharedChecks::prepare(const ledger::BlockPtr& block) {
  transfer::PreparedBlockPtr& prepared = prepared_[block.get()];
  if (!prepared) prepared = std::make_shared<transfer::PreparedBlock>(block);
  return prepared;
}

std::unique_ptr<transfer::PartBuffer> SharedAssembler::make_buffer(const wire::BlockInfo& info,
                                                                   wire::Part part) {
  const KnownBlock* known = blocks_.find(info.header.hash());
  const bool is_body = part == wire::Part::body;
  ByteView truth;
  if (known != nullptr) truth = is_body ? known->block->bytes() : ByteView(known->sketch);
  return std::make_unique<ComparingBuffer>(
      known, truth, is_body ? info.body_bytes : info.sketch_bytes, counters_);
}

RangeSet SharedAssembler::fill(const wire::BlockInfo& info, transfer::PartBuffer& sketch,
                               transfer::PartBuffer& body) {
  ComparingBuffer& buffer = ours(body);
  const KnownBlock* known = buffer.known();
  const bool as_known = ours(sketch).settle() && known != nullptr && buffer.shared();
  std::optional<SketchMatch> own_match;
  if (!as_known) own_match = blocks_.match(info, sketch.bytes(), known);
  const std::optional<SketchMatch>& match = as_known ? known->match : own_match;
  if (!match) return RangeSet({0, info.body_bytes});

  RangeSet missing;
  buffer.write(0, match->prefix);
  const MempoolShare mempool = mempool_.for_block(known);  // A copy stays in registers.
  auto run = static_cast<uint32_t>(match->prefix.size());  // From here on, all were held and true.
  for (const SketchMatch::Slot& slot : match->slots) {
    const bool held =
        slot.transaction != nullptr && (slot.in_every_mempool || mempool.holds(slot.tag));
    if (held && slot.is_true) continue;
    buffer.write_true({std::exchange(run, slot.range.end), slot.range.begin});
    if (held) {
      buffer.write(slot.range.begin, slot.transaction->bytes());
    } else {
      missing.add(slot.range);
    }
  }
  if (!match->slots.empty()) buffer.write_true({run, match->slots.back().range.end});
  return missing;
}

bool SharedAssembler::segment_matches(const wire::BlockInfo& info, transfer::PartBuffer& body,
                                      size_t index) {
  ComparingBuffer& buffer = ours(body);
  if (!buffer.settle(transfer::segment_range(info.body_bytes, index)) ||
      buffer.known() == nullptr) {
    return Assembler::segment_matches(info, body, index);
  }
  return checks_.prepare(buffer.known()->block)->info().digests[index] == info.digests[index];
}

transfer::PreparedBlockPtr SharedAssembler::prepare(const ledger::BlockPtr& block) {
  const KnownBlock* known = blocks_.find(block->hash());
  return known != nullptr && known->block == block ? checks_.prepare(block)
                                                   : Assembler::prepare(block);
}

ledger::ParsedBlock SharedAssembler::finish(const wire::BlockInfo& info,
                                            transfer::PartBuffer& body) {
  ComparingBuffer& buffer = ours(body);
  if (buffer.settle() && buffer.known() != nullptr) return {buffer.known()->block};
  return Assembler::finish(info, body);
}

}  // namespace tessera::swarm
