#include "runner/memory_file.h"

#include "ledger/transaction.h"
#include "runner/stored.h"

namespace tessera::runner {
namespace {

using client::Deliveries;
using ledger::Entry;
using ledger::Hash;
using ledger::Height;

using Unused = std::array<uint8_t, 64>;

constexpr uint32_t kVersion = 3;

template <Plain T>
void append_optional(Bytes& out, const std::optional<T>& value) {
  out.push_back(value.has_value());
  if (value) append_plain(out, *value);
}

template <Plain T>
std::optional<T> read_optional(Reader& in) {
  return in.get<uint8_t>() != 0 ? std::optional(in.get<T>()) : std::nullopt;
}

void append_places(Bytes& out, const auto& places) {
  append_plain(out, static_cast<uint16_t>(places.size()));
  for (const auto& [height, hash] : places) {
    append_plain(out, height);
    append_plain(out, hash);
  }
}

std::vector<Deliveries::Place> read_places(Reader& in) {
  std::vector<Deliveries::Place> places(in.get<uint16_t>());
  for (auto& place : places) place = {in.get<Height>(), in.get<Hash>()};
  return places;
}

// What versions 1 and 2 have in place of a start and of delivered blocks.
struct FormerRecord {
  std::optional<Hash> complete;     // It and its ancestors are settled,
  std::optional<Height> owed_from;  // but for those from this height up.
  std::vector<Hash> held;
};

Deliveries::Values convert(const FormerRecord& former, Deliveries::Values values,
                           const HeaderLog::Content& headers) {
  if (!headers.headers) return {.floor = values.floor};
  const ledger::HeaderTree& tree = *headers.headers;
  const Entry* complete = former.complete ? tree.find(*former.complete) : nullptr;
  // Headers that rest on a claim are about to go, and the tip with them.
  if (!former.complete && !former.owed_from && headers.provisional && headers.tip != tree.root())
    complete = headers.tip;
  if (complete == nullptr && former.complete && !former.owed_from) complete = tree.root();
  if (complete == nullptr && !former.owed_from) return {.floor = values.floor};

  Height from = former.owed_from.value_or(UINT32_MAX);
  if (complete != nullptr) from = std::min(from, complete->height + 1);
  transfer::RangeSet gaps = std::exchange(values.gaps, {});
  values.start = from = std::max<Height>(from, 1);
  if (!values.are_sound()) return values;
  Deliveries record(std::move(values));
  record.owe_from(complete, from);
  values = record.values();
  // Where it began was not kept. Without a tip, nothing that is settled was delivered.
  if (headers.tip != tree.root() && !values.settled.empty())
    values.start = std::min(from, values.settled.front().first + 1);
  gaps.remove({from, UINT32_MAX});
  if (!gaps.empty()) values.start = std::min(*values.start, gaps.ranges().front().begin);
  values.gaps = std::move(gaps);
  for (const Hash& block : former.held) {
    if (const Entry* entry = tree.find(block)) values.blocks.emplace(entry->height, block);
  }
  return values;
}

}  // namespace

Bytes encode_memory(const client::Memory& memory) {
  const Deliveries stored = memory.record.to_store();
  const Deliveries::Values& record = stored.values();
  Bytes out;
  append_plain(out, FormatTag{.version = kVersion});
  append_plain(out, std::bit_cast<uint64_t>(memory.downlink_bytes_per_s));
  out.push_back(static_cast<uint8_t>(memory.relays.size()));
  for (const auto& relay : memory.relays) {
    out.push_back(relay.id);
    append_optional(out, relay.ticket);
    ledger::append_sized(out, relay.announcement);
  }
  append_optional(out, record.start);
  append_plain(out, record.floor);
  append_places(out, record.blocks);
  for (const auto& relay : memory.relays) {
    append_plain(out, static_cast<uint16_t>(relay.vouchers.size()));
    for (const uint64_t voucher : relay.vouchers) append_plain(out, voucher);
  }
  append_plain(out, static_cast<int32_t>(memory.served_day.time_since_epoch().count()));
  append_plain(out, memory.served_bytes);
  append_places(out, record.settled);
  append_plain(out, static_cast<uint16_t>(record.gaps.ranges().size()));
  for (const wire::Range& gap : record.gaps.ranges()) {
    append_plain(out, gap.begin);
    append_plain(out, gap.end - 1);
  }
  append_plain(out, record.gaps_until);
  append_plain(out, Unused{});
  append_plain(out, checksum(out));
  return out;
}

client::Memory decode_memory(ByteView bytes, const std::filesystem::path& path,
                             const HeaderLog::Content& headers) {
  Reader in(bytes);
  const uint32_t version = read_format_tag(in, path, kVersion);
  const auto goes_on = [&] { return in.rest().size() > sizeof(Checksum); };
  client::Memory memory;
  Deliveries::Values record;
  FormerRecord former;
  if (version < 3) former.complete = read_optional<Hash>(in);
  memory.downlink_bytes_per_s = std::bit_cast<double>(in.get<uint64_t>());
  memory.relays.resize(in.get<uint8_t>());
  for (auto& relay : memory.relays) {
    relay.id = in.get<wire::RelayId>();
    relay.ticket = read_optional<wire::Session>(in);
    append(relay.announcement, ledger::read_sized(in));
  }
  if (goes_on()) {  // Release 0.1.0 ended here.
    (version < 3 ? former.owed_from : record.start) = read_optional<Height>(in);
    record.floor = in.get<ledger::Work>();
    if (version < 3) {
      former.held.resize(in.get<uint16_t>());
      for (Hash& block : former.held) block = in.get<Hash>();
    } else {
      for (const Deliveries::Place& block : read_places(in)) record.blocks.insert(block);
    }
  }
  for (auto& relay : memory.relays) {
    if (!goes_on()) break;  // Release 0.2.0 ended here.
    relay.vouchers.resize(in.get<uint16_t>());
    for (uint64_t& voucher : relay.vouchers) voucher = in.get<uint64_t>();
  }
  if (goes_on()) {  // Version 1 has it only if the client has served.
    memory.served_day += std::chrono::days(in.get<int32_t>());
    memory.served_bytes = in.get<uint64_t>();
  }
  if (version >= 2) {
    record.settled = read_places(in);
    for (auto count = in.get<uint16_t>(); count > 0; --count) {
      const wire::Range gap{in.get<Height>(), in.get<Height>() + 1};
      if (gap.begin >= gap.end) throw damaged(path);
      record.gaps.add(gap);
    }
    record.gaps_until = in.get<Height>();
  }
  if (version >= 2 && goes_on()) in.get<Unused>();
  in.get<Checksum>();
  if (!in.finished() || !intact(bytes)) throw damaged(path);
  if (version < 3) record = convert(former, std::move(record), headers);
  if (!record.are_sound()) throw damaged(path);
  memory.record = Deliveries(std::move(record));
  return memory;
}

}  // namespace tessera::runner
