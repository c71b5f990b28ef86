#include "runner/state.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/log.h"
#include "client/chain/lineage.h"
#include "config/kept_roster.h"
#include "ledger/transaction.h"
#include "runner/neighbour_file.h"
#include "runner/stored.h"

namespace tessera::runner {
namespace {

namespace fs = std::filesystem;

// Version 2 added the lineage and the gaps.
constexpr uint32_t kMemoryVersion = 2;

Descriptor lock_directory(const fs::path& directory) {
  make_directory(directory);
  const std::string doing = "cannot open the state directory " + directory.string();
  Descriptor lock(checked(open(directory.c_str(), O_RDONLY | O_CLOEXEC), doing));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) throw_errno(doing);
    throw InputError("another client is using the state directory {}; give each its own",
                     directory.string());
  }
  return lock;
}

wire::RosterPtr newest(const wire::Roster& own, const fs::path& kept) {
  const wire::RosterChoice choice = config::with_kept(own, config::read_kept(kept), kept, false);
  for (const std::string& warning : choice.warnings) log_line("warning: {}", warning);
  return choice.roster;
}

template <Plain T>
void append_optional(Bytes& out, const std::optional<T>& value) {
  out.push_back(value.has_value());
  if (value) append_plain(out, *value);
}

template <Plain T>
std::optional<T> read_optional(Reader& in) {
  return in.get<uint8_t>() != 0 ? std::optional(in.get<T>()) : std::nullopt;
}

template <Plain A, Plain B>
void append_pairs(Bytes& out, const std::vector<std::pair<A, B>>& pairs) {
  append_plain(out, static_cast<uint16_t>(pairs.size()));
  for (const auto& [first, second] : pairs) {
    append_plain(out, first);
    append_plain(out, second);
  }
}

template <Plain A, Plain B>
void read_pairs(Reader& in, std::vector<std::pair<A, B>>& pairs) {
  pairs.resize(in.get<uint16_t>());
  for (auto& pair : pairs) pair = {in.get<A>(), in.get<B>()};
}

}  // namespace

Bytes encode_memory(const client::Memory& memory) {
  Bytes out;
  append_plain(out, FormatTag{.version = kMemoryVersion});
  append_optional(out, memory.complete);
  append_plain(out, std::bit_cast<uint64_t>(memory.downlink_bytes_per_s));
  out.push_back(static_cast<uint8_t>(memory.relays.size()));
  for (const auto& relay : memory.relays) {
    out.push_back(relay.id);
    append_optional(out, relay.ticket);
    ledger::append_sized(out, relay.announcement);
  }
  append_optional(out, memory.owed_from);
  append_plain(out, memory.confirmed_work);
  append_plain(out, static_cast<uint16_t>(memory.held.size()));
  for (const ledger::Hash& block : memory.held) append_plain(out, block);
  for (const auto& relay : memory.relays) {
    append_plain(out, static_cast<uint16_t>(relay.vouchers.size()));
    for (const uint64_t voucher : relay.vouchers) append_plain(out, voucher);
  }
  append_plain(out, static_cast<int32_t>(memory.served_day.time_since_epoch().count()));
  append_plain(out, memory.served_bytes);
  append_pairs(out, memory.lineage);
  append_pairs(out, memory.gaps);
  append_plain(out, memory.gaps_until);
  for (const ledger::Hash& mark : memory.witness_marks) append_plain(out, mark);
  append_plain(out, checksum(out));
  return out;
}

client::Memory decode_memory(ByteView bytes, const fs::path& path) {
  Reader in(bytes);
  const uint32_t version = read_format_tag(in, path, kMemoryVersion);
  client::Memory memory;
  memory.complete = read_optional<ledger::Hash>(in);
  memory.downlink_bytes_per_s = std::bit_cast<double>(in.get<uint64_t>());
  memory.relays.resize(in.get<uint8_t>());
  for (auto& relay : memory.relays) {
    relay.id = in.get<wire::RelayId>();
    relay.ticket = read_optional<wire::Session>(in);
    append(relay.announcement, ledger::read_sized(in));
  }
  if (in.rest().size() > sizeof(Checksum)) {  // Release 0.1.0 ended here.
    memory.owed_from = read_optional<ledger::Height>(in);
    memory.confirmed_work = in.get<ledger::Work>();
    memory.held.resize(in.get<uint16_t>());
    for (ledger::Hash& block : memory.held) block = in.get<ledger::Hash>();
  }
  for (auto& relay : memory.relays) {
    if (in.rest().size() <= sizeof(Checksum)) break;  // Release 0.2.0 ended here.
    relay.vouchers.resize(in.get<uint16_t>());
    for (uint64_t& voucher : relay.vouchers) voucher = in.get<uint64_t>();
  }
  if (in.rest().size() > sizeof(Checksum)) {  // Version 1 has it only if the client has served.
    memory.served_day += std::chrono::days(in.get<int32_t>());
    memory.served_bytes = in.get<uint64_t>();
  }
  if (version >= 2) {
    read_pairs(in, memory.lineage);
    read_pairs(in, memory.gaps);
    memory.gaps_until = in.get<ledger::Height>();
  }
  for (ledger::Hash& mark : memory.witness_marks) {
    if (version >= 2 && in.rest().size() > sizeof(Checksum)) mark = in.get<ledger::Hash>();
  }
  in.get<Checksum>();
  if (!in.finished() || !intact(bytes)) throw damaged(path);
  return memory;
}

State::State(const fs::path& directory, const wire::Roster& roster)
    : memory_path_(directory / "memory"),
      lock_(lock_directory(directory)),
      roster_(newest(roster, directory / config::kKeptRoster)),
      unkept_(roster.serial() > 0 && roster.serial() == roster_->serial() ? roster_ : nullptr),
      saved_(fs::exists(memory_path_) ? read_file(memory_path_) : encode_memory({})),
      memory_(decode_memory(saved_, memory_path_)),
      log_(directory / "headers", roster.chain,
           roster.snapshot ? roster.snapshot->anchor : ledger::Anchor::genesis(roster.chain)),
      floor_(directory / "floor", roster.chain.genesis.hash()) {
  memory_.neighbours = saved_neighbours_ = read_neighbours(directory / "neighbours");
  // A record of version 1 needs these headers, which may soon be cut off or replaced.
  const ledger::Entry* complete =
      memory_.complete ? log_.content().headers->find(*memory_.complete) : nullptr;
  if (complete != nullptr && memory_.lineage.empty() && !log_.content().provisional &&
      memory_.owed_from.value_or(UINT32_MAX) > complete->height) {
    memory_.owed_from = complete->height + 1;
    memory_.lineage = client::lineage_of(*complete);
    // Unless they are cut off now, a disk that is full need not stop the start.
    log_.overgrown() ? write_memory(memory_) : begin_record(memory_);
  }
  if (log_.overgrown()) log_.shorten(roster.chain);
  const auto& [headers, tip, provisional] = log_.content();
  if (tip != headers->root()) memory_.tip = tip->hash;
  memory_.provisional = provisional;
  if (memory_.tip && !provisional)
    memory_.confirmed_work = std::max(memory_.confirmed_work, tip->work);
  memory_.confirmed_work = std::max(memory_.confirmed_work, floor_.work());
  if (floor_.work() == memory_.confirmed_work && floor_.work() > tip->work)
    unlogged_tip_ = floor_.block();
  floor_.reserve();
  std::erase_if(memory_.relays, [&](const auto& relay) { return !roster_->find(relay.id); });
}

wire::RosterPtr roster_in_force(const wire::Roster& own, const fs::path& directory) {
  return newest(own, directory / config::kKeptRoster);
}

std::vector<client::Memory::Relay> tickets_in(const fs::path& directory) {
  try {
    return decode_memory(read_file(directory / "memory"), directory / "memory").relays;
  } catch (const std::runtime_error&) {
    return {};
  }
}

void State::write_memory(client::Memory memory) {
  if (!memory.has_record()) memory.take_record_of(decode_memory(saved_, memory_path_));
  Bytes bytes = encode_memory(memory);
  if (bytes == saved_) return;
  write_file(memory_path_, bytes, 0600);
  saved_ = std::move(bytes);
}

void State::set_tip(const ledger::Entry& tip) {
  log_.set_tip(tip.header);
  tip_work_ = tip.work;
  tip_hash_ = tip.hash;
}

void State::flush() {
  try {
    if (first_record_) write_memory(*first_record_);
    first_record_.reset();
    log_.flush();
  } catch (const std::runtime_error&) {
    floor_.raise(tip_work_, tip_hash_);
    throw;
  }
  floor_.reserve();
  if (!unkept_) return;
  write_file(memory_path_.parent_path() / config::kKeptRoster, config::keep_roster(*unkept_));
  unkept_ = nullptr;
}

void State::save(const client::Memory& memory) {
  flush();
  if (memory.neighbours != saved_neighbours_) {
    write_neighbours(memory_path_.parent_path() / "neighbours", memory.neighbours);
    saved_neighbours_ = memory.neighbours;
  }
  write_memory(memory);
}

}  // namespace tessera::runner
