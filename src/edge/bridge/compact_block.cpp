#include "bridge/compact_block.h"

#include <sodium.h>

#include <utility>

namespace tessera::bridge {
namespace {

constexpr size_t kShortIdBytes = 6;

}  // namespace

Bytes encode(const CompactMode& mode) {
  Bytes out{mode.high_bandwidth};
  append_plain(out, mode.version);
  return out;
}

std::optional<CompactMode> parse_compact_mode(ByteView payload) {
  Reader in(payload);
  const CompactMode mode{in.get<uint8_t>() != 0, in.get<uint64_t>()};
  return in.ok() ? std::optional(mode) : std::nullopt;
}

Bytes encode_compact(const ledger::Block& block, uint64_t nonce) {
  Bytes out;
  append_plain(out, block.header());
  append_plain(out, nonce);
  const ledger::Hash key = ledger::sha256(out);
  const auto others = std::span(block.transactions()).subspan(1);
  append_compact_size(out, others.size());
  for (const ledger::BlockTx& transaction : others) {
    std::array<uint8_t, crypto_shorthash_siphash24_BYTES> id{};
    crypto_shorthash_siphash24(id.data(), transaction.wtxid.bytes.data(), sizeof(ledger::Hash),
                               key.bytes.data());
    append(out, ByteView(id).first(kShortIdBytes));
  }
  append_compact_size(out, 1);  // filled in
  append_compact_size(out, 0);  // its position
  append(out, block.bytes(block.transactions()[0]));
  return out;
}

Bytes encode(const MissingTransactions& missing) {
  Bytes out;
  append_plain(out, missing.block);
  append_compact_size(out, missing.positions.size());
  uint32_t next = 0;
  for (const uint32_t position : missing.positions)
    append_compact_size(out, position - std::exchange(next, position + 1));
  return out;
}

std::optional<MissingTransactions> parse_missing_transactions(ByteView payload) {
  Reader in(payload);
  MissingTransactions missing{in.get<ledger::Hash>()};
  uint64_t next = 0;
  for (uint64_t left = in.compact_size(); left > 0 && in.ok(); --left) {
    const uint64_t skipped = in.compact_size();
    if (skipped >= UINT32_MAX - next) return std::nullopt;
    missing.positions.push_back(static_cast<uint32_t>(next + skipped));
    next += skipped + 1;
  }
  return in.finished() ? std::optional(std::move(missing)) : std::nullopt;
}

std::optional<Bytes> encode_transactions(const ledger::Block& block,
                                         std::span<const uint32_t> positions) {
  Bytes out;
  append_plain(out, block.hash());
  append_compact_size(out, positions.size());
  for (const uint32_t position : positions) {
    if (position >= block.transactions().size()) return std::nullopt;
    append(out, block.bytes(block.transactions()[position]));
  }
  return out;
}

std::optional<CompactBlock> parse_compact_block(ByteView payload) {
  Reader in(payload);
  CompactBlock block{in.get<ledger::Header>()};
  in.get<uint64_t>();
  const uint64_t named = in.compact_size();
  if (named > payload.size()) return std::nullopt;
  in.take(named * kShortIdBytes);
  const uint64_t filled = in.compact_size();
  if (filled > payload.size()) return std::nullopt;
  const uint64_t count = named + filled;
  ledger::TxFields fields;
  for (uint64_t next = 0; block.filled.size() < filled && in.ok(); ++next) {
    const uint64_t skipped = in.compact_size();
    if (skipped >= count - next) return std::nullopt;
    next += skipped;
    append(block.filled[static_cast<uint32_t>(next)], ledger::read_transaction(in, fields).whole);
  }
  if (!in.finished() || count == 0) return std::nullopt;
  block.missing.block = block.header.hash();
  for (uint32_t position = 0; position < count; ++position) {
    if (!block.filled.contains(position)) block.missing.positions.push_back(position);
  }
  return block;
}

std::optional<Bytes> CompactBlock::complete(ByteView answer) const {
  Reader in(answer);
  in.get<ledger::Hash>();
  return in.compact_size() == missing.positions.size() ? join(in.rest()) : std::nullopt;
}

std::optional<Bytes> CompactBlock::join(ByteView transactions) const {
  const size_t count = filled.size() + missing.positions.size();
  Bytes out;
  append_plain(out, header);
  append_compact_size(out, count);
  Reader in(transactions);
  ledger::TxFields fields;
  for (uint32_t position = 0; position < count && in.ok(); ++position) {
    const auto given = filled.find(position);
    if (position == 1) out.reserve(out.size() + transactions.size());
    append(out, given != filled.end() ? given->second : ledger::read_transaction(in, fields).whole);
  }
  return in.finished() ? std::optional(std::move(out)) : std::nullopt;
}

}  // namespace tessera::bridge
