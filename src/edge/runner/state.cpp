#include "runner/state.h"

#include <fcntl.h>
#include <sys/file.h>

#include <sstream>

#include "base/log.h"
#include "config/kept_roster.h"
#include "runner/memory_file.h"
#include "runner/neighbour_file.h"
#include "runner/stored.h"

namespace tessera::runner {
namespace {

namespace fs = std::filesystem;

constexpr std::array kDiscretionMarks{std::pair("by-proxy", &Discretion::by_proxy),
                                      std::pair("one-address", &Discretion::one_address),
                                      std::pair("relays-only", &Discretion::relays_only)};
constexpr const char* kAddresses = "addresses";
constexpr const char* kHiddenAddresses = "hidden-addresses";

std::vector<wire::Endpoint> addresses_in(const fs::path& file) {
  const Bytes bytes = try_read_file(file).value_or(Bytes());
  std::istringstream words(std::string(bytes.begin(), bytes.end()));
  std::vector<wire::Endpoint> addresses;
  for (std::string word; words >> word;) {
    if (const auto address = wire::parse_endpoint(word)) addresses.push_back(*address);
  }
  return addresses;
}

void note_addresses(const fs::path& file, std::vector<wire::Endpoint> addresses,
                    std::string_view otherwise) {
  std::string text;
  for (wire::Endpoint& address : addresses) {
    address.port = 0;
    text += to_string(address) + "\n";
  }
  if (addresses == addresses_in(file)) return;
  if (fs::exists(file)) Folder(file.parent_path()).remove(file.filename());
  try {
    if (!text.empty()) write_file(file, bytes_of_text(text));
  } catch (const std::runtime_error& error) {
    log_line("warning: {}; {}", error.what(), otherwise);
  }
}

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

ledger::Anchor first_root(const wire::Roster& roster) {
  return roster.snapshot ? roster.snapshot->anchor : ledger::Anchor::genesis(roster.chain);
}

}  // namespace

State::State(const fs::path& directory, const wire::Roster& roster)
    : memory_path_(directory / "memory"),
      lock_(lock_directory(directory)),
      roster_(newest(roster, directory / config::kKeptRoster)),
      unkept_(roster.serial() > 0 && roster.serial() == roster_->serial() ? roster_ : nullptr),
      saved_(fs::exists(memory_path_) ? read_file(memory_path_) : encode_memory({})),
      log_(directory / "headers", roster.chain, first_root(roster)),
      memory_(decode_memory(saved_, memory_path_, log_.content())),
      floor_(directory / "floor", roster.chain.genesis.hash()) {
  saved_neighbours_ = memory_.neighbours = read_neighbours(directory / "neighbours");
  // An earlier version's record needs these headers, which may soon be cut off or replaced. Unless
  // they are cut off now, a disk that is full need not stop the start.
  if (memory_.record.has_begun() && encode_memory(memory_) != saved_)
    log_.overgrown() ? write_memory(memory_) : begin_record(memory_);
  if (log_.overgrown()) log_.shorten(roster.chain);
  headers_ = log_.content().headers;
  const ledger::Entry* tip = log_.content().tip;
  // Their heights and work are one relay's claim. The record's hashes count if they turn up.
  if (log_.content().provisional) {
    headers_ = std::make_shared<ledger::HeaderTree>(roster.chain, first_root(roster));
    tip = headers_->root();
    log_.replace({*headers_, *tip});
  }
  if (tip != headers_->root()) {
    memory_.tip = tip->hash;
    memory_.record.raise_floor(tip->work);
  }
  // A bridge of release 0.5.0 kept its last tip in a file of its own.
  const WorkFloor::Mark told = std::ranges::max(
      floor_.mark(), WorkFloor(directory / "told", roster.chain.genesis.hash()).mark(), {},
      &WorkFloor::Mark::work);
  memory_.record.raise_floor(told.work);
  if (told.work == memory_.record.values().floor && told.work > tip->work)
    unlogged_tip_ = told.block;
  last_record_ = memory_.record;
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

Discretion discretion_in(const fs::path& directory) {
  Discretion discretion;
  for (const auto& [mark, rule] : kDiscretionMarks) discretion.*rule = fs::exists(directory / mark);
  discretion.addresses = addresses_in(directory / kAddresses);
  discretion.hidden = addresses_in(directory / kHiddenAddresses);
  return discretion;
}

void State::note(const Discretion& discretion) const {
  const fs::path directory = memory_path_.parent_path();
  for (const auto& [mark, rule] : kDiscretionMarks) {
    if (discretion.*rule == fs::exists(directory / mark)) continue;
    discretion.*rule ? write_file(directory / mark, {}) : Folder(directory).remove(mark);
  }
  note_addresses(directory / kAddresses, discretion.addresses,
                 "once this client has stopped, `submit` needs its --bind");
  note_addresses(directory / kHiddenAddresses, discretion.hidden,
                 "`submit` may take a hidden line");
}

void State::write_memory(client::Memory memory) {
  last_record_.raise_floor(memory.record.values().floor);
  if (memory.record.has_begun()) last_record_ = memory.record;
  memory.record = last_record_;
  Bytes bytes = encode_memory(memory);
  if (bytes == saved_) return;
  saved_.clear();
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
    std::ignore = floor_.raise(tip_work_, tip_hash_);  // The first failure is the one to report.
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
    saved_neighbours_.reset();
    write_neighbours(memory_path_.parent_path() / "neighbours", memory.neighbours);
    saved_neighbours_ = memory.neighbours;
  }
  write_memory(memory);
}

}  // namespace tessera::runner
