#include "settings/relay_config.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>

#include "base/files.h"
#include "config/addresses.h"
#include "config/kept_roster.h"
#include "config/key_file.h"
#include "config/roster_file.h"
#include "config/roster_signing.h"
#include "settings/front_config.h"

namespace tessera::settings {

using namespace config;
namespace {

namespace fs = std::filesystem;

// Forks are taken within 100 blocks of the tip, so that many must stay.
constexpr uint32_t kLeastRetainedBlocks = 100;
constexpr double kMaxSkewSeconds = 30 * 365 * 86'400.0;

fs::path read_data_dir(const Table& top, const fs::path& file) {
  return top.get("data_dir", fs::absolute(file).parent_path() / "data");
}

bool is_writable(const fs::path& folder) { return access(folder.c_str(), W_OK | X_OK) == 0; }

// Keys are often mounted read-only. A copy that is beside them must still be heeded.
void read_floor_dir(const Table& top, const ledger::ChainParams& chain, RelayConfig& config) {
  const std::vector<Value> keys = top.at("keys").list();
  config.floor_dir = top.get("floor_dir", fs::path());
  if (!config.floor_dir.empty() || keys.empty()) return;
  config.floor_dir = keys.front().as<fs::path>().parent_path();
  config.spare_floor_dir = config.file.parent_path();
  const bool is_read_only =
      !is_writable(config.floor_dir) && (errno == EROFS || errno == EACCES || errno == EPERM);
  if (is_read_only && access(config.copy_of("floor", chain).c_str(), F_OK) != 0 && errno == ENOENT)
    config.floor_dir = config.spare_floor_dir;
}

fs::path read_control_socket(const Table& top, const fs::path& file) {
  return top.get("control_socket", read_data_dir(top, file) / "control.sock");
}

std::string read_if_there(const fs::path& file) {
  const Bytes bytes = read_kept(file);
  return {bytes.begin(), bytes.end()};
}

std::vector<wire::SecretKey> read_keys(RelayConfig& config, const Value& list) {
  std::vector<wire::SecretKey> keys;
  for (const Value& value : list.list()) {
    const wire::SecretKey key = read_key(config, value);
    for (const wire::SecretKey& other : keys) {
      if (other.public_key().epoch() != key.public_key().epoch()) continue;
      value.fail("names one key twice, or two keys with the same ticket epoch");
    }
    keys.push_back(key);
  }
  return keys;
}

// A relay that has lost the editions by which it changed its key stands in the roster with a key
// that it holds, until its peers have given them.
void require_current_key(RelayConfig& config, const Value& list, bool may_await) {
  const wire::PublicKey current = config.roster->find(config.id)->keys.current;
  if (std::ranges::count(config.keys, current, &wire::SecretKey::public_key) > 0) return;
  const std::string fault = fmt::format(
      "must include the secret of {}, the roster's key for relay {}", to_text(current), config.id);
  if (config.keys.empty() || config.roster->editions.empty() || config.roster->relays.size() < 2) {
    list.fail(fault);
  }
  if (!may_await) {
    list.fail(fault + ". If a later edition lists another, use a peer's `roster export`");
  }
  const auto roster = std::make_shared<wire::Roster>(*config.roster);
  std::ranges::find(roster->relays, config.id, &wire::RosterRelay::id)->keys = {
      config.keys.front().public_key()};
  config.roster = roster;
  config.awaits_key_because = fmt::format(
      "`keys` {} in serial {}. It is silent until a peer gives it an edition with a key that it "
      "holds",
      fault, roster->serial());
  config.warnings.push_back(config.awaits_key_because);
}

std::vector<wire::Endpoint> read_listen(const Table& top, std::string_view key,
                                        const std::vector<wire::Endpoint>& fallback) {
  return top.find(key) ? read_addresses(top.at(key)) : fallback;
}

bool is_plain_name(const std::string& name) {
  return !name.empty() && name.size() <= 20 && std::ranges::all_of(name, [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.';
  });
}

void read_feed(const Table& top, RelayConfig& config) {
  const std::vector<Table> tables = top.tables("front", {"name", "key"});
  if (tables.empty() && !top.find("feed_listen") && !top.find("feed_key")) return;
  const auto& members = wire::owners_of(*config.roster);
  const auto require_spare = [&](const wire::PublicKey& key, const Value& value) {
    if (members.contains(key) ||
        std::ranges::count(config.keys, key, &wire::SecretKey::public_key) > 0)
      value.fail("must not be a relay's or a pool's key; make another with `tessera-relay keygen`");
  };
  FeedSettings& feed = config.feed;
  feed.listen = read_address(top.at("feed_listen"));
  const wire::SecretKey own = read_key(config, top.at("feed_key"));
  require_spare(feed.key = own.public_key(), top.at("feed_key"));
  for (const Table& table : tables) {
    const wire::PublicKey key = read_public_key(table.at("key"));
    require_spare(key, table.at("key"));
    const FeedSettings::Front front{table.get<std::string>("name"), own.agree(key).value()};
    if (!is_plain_name(front.name))
      table.at("name").fail("must be 1 to 20 letters, digits, dots, dashes or underscores");
    if (key == feed.key) table.at("key").fail("is feed_key's; each front needs a key of its own");
    for (const FeedSettings::Front& other : feed.fronts) {
      if (other.name == front.name || other.secret == front.secret)
        table.fail(fmt::format("this front has the name or the key of front {}", other.name));
    }
    if (feed.fronts.size() == kMostFronts)
      table.fail(fmt::format("a relay can have {} fronts at most", kMostFronts));
    feed.fronts.push_back(front);
  }
}

void read_limits(const Table& top, RelayConfig& config) {
  read_serving(top, config);
  config.validation_threads = top.get("validation_threads", usable_cores(), 1U, kMaxThreads);
  config.retain_blocks = top.get("retain_blocks", 0U);
  if (config.retain_blocks != 0 && config.retain_blocks < kLeastRetainedBlocks) {
    top.at("retain_blocks")
        .fail(fmt::format("must be at least {}, or 0 to keep every block", kLeastRetainedBlocks));
  }
}

void set_kept(RelayConfig& config, const fs::path& data_dir, ByteView editions) {
  config.sources[data_dir / kKeptRoster].assign(editions.begin(), editions.end());
}

struct Reading {
  bool starts = false;
  bool may_await_key = false;  // even with editions on disk
};

// Whether the copy outside the data directory knows more, or is all that can be read. One that the
// roster file branches off does not count, so that deleting `signed-roster` gives up a branch.
bool take_copy(RelayConfig& config, const wire::Roster& own) {
  const Bytes copy = try_read_file(config.copy_of(kKeptRoster, own.chain)).value_or(Bytes{});
  const std::optional<Bytes> kept = try_read_file(config.data_dir / kKeptRoster);
  try {
    const bool newer = if_newer(own, copy, kept.value_or(Bytes{})) != nullptr;
    const bool unreadable = !kept && fs::exists(config.data_dir / kKeptRoster);
    if (copy.empty() || (!unreadable && !newer)) return false;
  } catch (const InputError&) {
    return false;
  }
  set_kept(config, config.data_dir, copy);
  return true;
}

void choose_roster(RelayConfig& config, const wire::Roster& own) {
  const fs::path kept = config.data_dir / kKeptRoster;
  const std::string& editions = source(config, kept, read_if_there);
  try {
    wire::RosterChoice choice = with_kept(own, bytes_of_text(editions), kept, true);
    const auto noted = std::make_shared<wire::Roster>(*choice.roster);
    wire::note_dismissals(*noted, own);
    if (noted->dismissals.size() > choice.roster->dismissals.size()) config.with_dismissals = noted;
    config.roster = std::move(choice.roster);
    config.lapsed = std::move(choice.lapsed);
    config.warnings = std::move(choice.warnings);
  } catch (const InputError& error) {
    throw InputError("{}: {}", config.roster_file.string(), error.what());
  }
  config.file_serial = own.serial();
}

// A signed edition may remove a pool at any time, so a name that is not listed is no error.
void read_pool_percent(const Table& top, RelayConfig& config) {
  const std::optional<Value> value = top.find("pool_percent");
  if (!value) return;
  const Table table = value->table();
  for (const wire::RosterPool& pool : config.roster->pools) {
    if (const auto percent = table.find(pool.name))
      config.pool_percent[pool.name] = percent->between(0.0, 100.0);
  }
  if (const size_t others = table.values().size() - config.pool_percent.size(); others > 0) {
    config.warnings.push_back(
        fmt::format("`pool_percent` names {} pool(s) that the roster does not list", others));
  }
}

// Takes settings that have their file's name, and perhaps their sources.
RelayConfig complete(RelayConfig config, Reading reading) {
  const fs::path file = config.file;
  const Table top = Table::parse(source(config, file), file);
  if (top.find("feed") && !top.find("roster"))
    throw InputError("{} is a front's; run it with `tessera-relay front`", file.string());
  top.allow_only({"id",
                  "roster",
                  "keys",
                  "data_dir",
                  "floor_dir",
                  "control_socket",
                  "listen",
                  "mesh_listen",
                  "feed_listen",
                  "feed_key",
                  "front",
                  "monitor",
                  "uplink_mbit",
                  "expected_clients",
                  "serving_threads",
                  "validation_threads",
                  "retain_blocks",
                  "xdp_interfaces",
                  "prefix_to_as",
                  "on_incident",
                  "pool_percent",
                  "validator",
                  "lab"});
  config.id = top.at("id").between<wire::RelayId>(0, wire::kMaxRelays - 1);
  config.data_dir = read_data_dir(top, file);
  config.control_socket = read_control_socket(top, file);
  read_limits(top, config);
  if (const auto files = top.find("prefix_to_as")) {
    for (const Value& each : files->is_list() ? files->list() : std::vector{*files}) {
      config.prefix_to_as.push_back(each.as<fs::path>());
    }
  }
  config.on_incident = top.get("on_incident", std::string());
  if (const auto validator =
          top.table("validator", {"url", "credentials_file", "trust_only_holder"})) {
    config.validator = {validator->get<std::string>("url"),
                        validator->get("credentials_file", fs::path()),
                        validator->get("trust_only_holder", false)};
  }
  if (const auto lab = top.table("lab", {"trace", "clock_skew_s", "allow_no_gate"})) {
    config.lab = {lab->get("trace", fs::path()),
                  from_seconds(lab->get("clock_skew_s", 0.0, -kMaxSkewSeconds, kMaxSkewSeconds)),
                  lab->get("allow_no_gate", false)};
  }

  config.roster_file = top.get<fs::path>("roster");
  const wire::Roster own = parse_roster(source(config, config.roster_file), config.roster_file);
  if (own.chain.difficulty == ledger::Difficulty::validator && !config.validator) {
    top.at("roster").fail(
        R"(has difficulty = "validator", so this file needs a [validator]; the built-in rules )"
        "would accept any difficulty");
  }
  config.keys = read_keys(config, top.at("keys"));
  read_floor_dir(top, own.chain, config);
  const bool from_copy = reading.starts && take_copy(config, own);
  choose_roster(config, own);
  read_pool_percent(top, config);
  read_feed(top, config);
  const wire::RosterRelay* self = config.roster->find(config.id);
  if (self == nullptr) {
    const std::string roster =
        config.roster->serial() > config.file_serial
            ? fmt::format("the signed roster of serial {}", config.roster->serial())
            : config.roster_file.string();
    top.at("id").fail(fmt::format("is {}, but {} lists no such relay", config.id, roster));
  }
  config.listen = read_listen(top, "listen", self->addresses);
  config.mesh_listen = read_listen(top, "mesh_listen", self->mesh_addresses);
  const bool keeps_none = from_copy || config.sources.at(config.data_dir / kKeptRoster).empty();
  require_current_key(config, top.at("keys"),
                      reading.may_await_key || (reading.starts && keeps_none));
  return config;
}

}  // namespace

// A key may serve on another chain later, and several relays may share its folder.
fs::path RelayConfig::copy_of(std::string_view name, const ledger::ChainParams& chain) const {
  return floor_dir / fmt::format("{}-{}-{}", name, id, chain.genesis.hash().hex().substr(56));
}

RelayConfig load_relay_config(const fs::path& file) {
  return complete({{.file = fs::absolute(file)}}, {.starts = true});
}

RelayConfig read_shared_config(int memory_file) {
  return complete({read_shared_sources(memory_file)}, {.may_await_key = true});
}

RelayConfig reload_relay_config(const RelayConfig& running) {
  RelayConfig fresh{{.file = running.file}};
  // The editions in force count, even if the disk could not keep them.
  if (running.roster->serial() > 0) set_kept(fresh, running.data_dir, keep_roster(*running.roster));
  fresh = complete(std::move(fresh), {.may_await_key = running.awaits_key()});
  const auto keep = [&](std::string_view name, const auto& before, const auto& after) {
    if (before == after) return;
    throw InputError("{}: changing {} needs a restart", running.file.string(), name);
  };
  keep("id", running.id, fresh.id);
  keep("the roster's chain", running.roster->chain, fresh.roster->chain);
  keep("data_dir", running.data_dir, fresh.data_dir);
  keep("control_socket", running.control_socket, fresh.control_socket);
  keep("monitor", running.monitor, fresh.monitor);
  keep("uplink_mbit", running.uplink_mbit, fresh.uplink_mbit);
  keep("xdp_interfaces", running.xdp_interfaces, fresh.xdp_interfaces);
  keep("retain_blocks", running.retain_blocks, fresh.retain_blocks);
  keep("on_incident", running.on_incident, fresh.on_incident);
  keep("[validator]", running.validator, fresh.validator);
  keep("lab.trace", running.lab.trace, fresh.lab.trace);
  // Their defaults follow the cores and the keys, which may change under a running relay.
  const Table before = Table::parse(running.sources.at(running.file), running.file);
  const Table after = Table::parse(fresh.sources.at(fresh.file), fresh.file);
  keep("floor_dir", before.get("floor_dir", fs::path()), after.get("floor_dir", fs::path()));
  if (fresh.floor_dir != running.floor_dir && !is_writable(fresh.floor_dir)) {
    throw InputError(
        "{}: the floor's copy follows the first key, and cannot be written to {}; put the key "
        "elsewhere, or set floor_dir and restart",
        running.file.string(), fresh.floor_dir.string());
  }
  for (const std::string_view count : {"expected_clients", "serving_threads", "validation_threads"})
    keep(count, before.get(count, 0U), after.get(count, 0U));
  const auto file_of = [](const RelayConfig& config) {
    return config::parse_roster(config.sources.at(config.roster_file), config.roster_file);
  };
  std::vector<std::string> ignored = wire::edited_members(file_of(running), file_of(fresh));
  std::erase_if(ignored,
                [&](const auto& name) { return std::ranges::count(fresh.lapsed, name) == 0; });
  if (!ignored.empty()) {
    throw InputError(
        "{} has serial {}, and serial {} is in force, so its changes to {} would be ignored. Make "
        "them in the newest roster, which `tessera-relay roster export` prints",
        fresh.roster_file.string(), fresh.file_serial, fresh.roster->serial(),
        fmt::join(ignored, ", "));
  }
  const auto removed = wire::removed_unsigned(*running.roster);
  for (const auto& [key, owner] : wire::owners_of(*fresh.roster)) {
    if (!removed.contains(key)) continue;
    fresh.warnings.push_back(fmt::format(
        "the key {} of {} is accepted again: its removal was never signed", to_text(key), owner));
  }
  return fresh;
}

RelayConfig with_editions(const RelayConfig& running, ByteView editions) {
  RelayConfig fresh{{.file = running.file, .sources = running.sources}};
  set_kept(fresh, running.data_dir, editions);
  fresh = complete(std::move(fresh), {.may_await_key = running.awaits_key()});
  // A reload may have come between the slow path's fetching them and now.
  if (fresh.roster->serial() < running.roster->serial()) return running;
  return fresh;
}

std::string describe_edition(const RelayConfig& config) {
  if (config.roster->signers.keys.empty()) return "";
  if (config.roster->serial() == config.file_serial) return signing_state(*config.roster) + "\n";
  return fmt::format("Serial {} is in force. {} has serial {}; `roster export` prints the newer.\n",
                     config.roster->serial(), config.roster_file.string(), config.file_serial);
}

fs::path control_socket_of(const fs::path& file) {
  const Table top = Table::parse(read_text(file), file);
  return top.find("feed") ? front_control_socket(top, file) : read_control_socket(top, file);
}

}  // namespace tessera::settings
