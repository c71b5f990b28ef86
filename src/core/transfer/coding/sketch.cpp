#include "transfer/coding/sketch.h"

#include "wire/envelope.h"

namespace tessera::transfer {
namespace {

constexpr size_t kShortIdBytes = 6;
// A block this small goes whole with its announcement.
constexpr size_t kLeastBodyBytes = 4 * wire::kPieceBytes;

// With AVX-512 the compiler does this loop eight at a time.
[[gnu::always_inline]] inline void find_ids(wire::Secret key, std::span<const ledger::Hash> wtxids,
                                            uint64_t* ids) {
  const wire::SipHash start(key);
  for (size_t i = 0; i < wtxids.size(); ++i) {
    wire::SipHash hash = start;
    for (size_t at = 0; at < sizeof(ledger::Hash); at += sizeof(uint64_t)) {
      uint64_t word = 0;
      std::memcpy(&word, &wtxids[i].bytes[at], sizeof word);
      hash.add(word);
    }
    ids[i] = hash.finish(sizeof(ledger::Hash)) >> (64 - 8 * kShortIdBytes);
  }
}

#ifdef __x86_64__
[[gnu::target("avx512f")]] void find_ids_wide(wire::Secret key,
                                              std::span<const ledger::Hash> wtxids, uint64_t* ids) {
  find_ids(key, wtxids, ids);
}
#endif

wire::Secret salt_of(const ledger::Hash& block) { return Reader(block.bytes).get<wire::Secret>(); }

}  // namespace

uint64_t short_id(const ledger::Hash& block, const ledger::Hash& wtxid) {
  uint64_t id = 0;
  find_ids(salt_of(block), {&wtxid, 1}, &id);
  return id;
}

std::vector<uint64_t> short_ids(const ledger::Hash& block, std::span<const ledger::Hash> wtxids) {
  std::vector<uint64_t> ids(wtxids.size());
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) {
    find_ids_wide(salt_of(block), wtxids, ids.data());
    return ids;
  }
#endif
  find_ids(salt_of(block), wtxids, ids.data());
  return ids;
}

std::vector<uint64_t> short_ids(const ledger::Hash& block, const ledger::Block& source) {
  std::vector<ledger::Hash> wtxids(source.transactions().size());
  std::ranges::transform(source.transactions(), wtxids.begin(), &ledger::BlockTx::wtxid);
  return short_ids(block, wtxids);
}

void append_short_id(Bytes& out, uint64_t id) { append(out, bytes_of(id).first(kShortIdBytes)); }

uint64_t read_short_id(Reader& in) {
  const auto bytes = in.get<std::array<uint8_t, kShortIdBytes>>();
  uint64_t id = 0;
  std::memcpy(&id, bytes.data(), bytes.size());
  return id;
}

void append_varint(Bytes& out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<uint8_t>(value | 0x80));
  out.push_back(static_cast<uint8_t>(value));
}

uint64_t read_varint(Reader& in) {
  uint64_t value = 0;
  for (int shift = 0; shift < 35; shift += 7) {
    const auto byte = in.get<uint8_t>();
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  return value;
}

Bytes make_sketch(const ledger::Block& block) {
  const auto& transactions = block.transactions();
  Bytes sketch;
  append_compact_size(sketch, transactions.size());
  ledger::append_sized(sketch, block.bytes(transactions.front()));
  const std::vector<uint64_t> ids = short_ids(block.hash(), block);
  for (size_t i = 1; i < transactions.size(); ++i) {
    append_short_id(sketch, ids[i]);
    append_varint(sketch, transactions[i].size);
  }
  const size_t body_bytes = block.bytes().size();
  if (body_bytes < kLeastBodyBytes || 2 * sketch.size() > body_bytes) return {};
  return sketch;
}

std::optional<Sketch> parse_sketch(const wire::BlockInfo& info, ByteView bytes) {
  Reader in(bytes);
  const uint64_t count = in.compact_size();
  if (count == 0 || count > bytes.size()) return std::nullopt;
  Sketch sketch;
  append_plain(sketch.prefix, info.header);
  append_compact_size(sketch.prefix, count);
  append(sketch.prefix, ledger::read_sized(in));

  uint64_t offset = sketch.prefix.size();
  sketch.slots.resize(count - 1);
  for (Sketch::Slot& slot : sketch.slots) {
    slot.short_id = read_short_id(in);
    const uint64_t size = read_varint(in);
    if (size == 0 || offset + size > info.body_bytes) return std::nullopt;
    slot.range = {static_cast<uint32_t>(offset), static_cast<uint32_t>(offset + size)};
    offset += size;
  }
  if (!in.finished() || offset != info.body_bytes) return std::nullopt;
  return sketch;
}

}  // namespace tessera::transfer
