#include "config/roster_file.h"

#include <algorithm>
#include <map>

#include "base/save_file.h"
#include "config/addresses.h"
#include "config/key_file.h"
#include "config/roster_servers.h"
#include "config/roster_signing.h"

namespace tessera::config {
namespace {

using ledger::ChainParams;

// The cache's slots and the wire's piece numbers are sized for this.
constexpr uint32_t kLargestBlockBytes = 4'000'000;
// A header and a reward need less.
constexpr uint32_t kSmallestBlockLimit = 1'000;

// Calls `visit(key, member, least, most)` for each number that overrides a chain's preset.
template <class Visit>
void for_each_chain_number(Visit visit) {
  constexpr uint32_t kAny = std::numeric_limits<uint32_t>::max();
  constexpr uint32_t kDay = 24 * 60 * 60;
  visit("max_block_bytes", &ChainParams::max_block_bytes, kSmallestBlockLimit, kLargestBlockBytes);
  visit("max_block_weight", &ChainParams::max_block_weight, 0U, kAny);
  visit("pow_limit_bits", &ChainParams::pow_limit_bits, 0U, kAny);
  visit("block_interval_s", &ChainParams::block_interval_s, 1U, kDay);
  visit("retarget_interval", &ChainParams::retarget_interval, 0U, kAny);
  visit("max_difficulty_step", &ChainParams::max_difficulty_step, 0U, kAny);
  visit("max_future_s", &ChainParams::max_future_s, 0U, kAny);
  visit("min_version", &ChainParams::min_version, 1, std::numeric_limits<int32_t>::max());
  visit("witness_time", &ChainParams::witness_time, 0U, kAny);
  visit("first_reward", &ChainParams::first_reward, ledger::Amount{0}, ledger::kMaxMoney);
  visit("halving_interval", &ChainParams::halving_interval, 0U, kAny);
  visit("maturity", &ChainParams::maturity, 0U, kAny);
}

std::optional<ledger::Header> parse_header(std::string_view text) {
  const std::optional<Bytes> bytes = from_hex(text);
  if (!bytes || bytes->size() != sizeof(ledger::Header)) return std::nullopt;
  return Reader(*bytes).get<ledger::Header>();
}

ChainParams read_chain(const Value& value) {
  Keys keys{"preset", "genesis", "difficulty"};
  for_each_chain_number([&](std::string_view key, auto...) { keys.push_back(key); });
  const Table table = value.table(keys);
  ChainParams chain = *ChainParams::preset(table.at("preset").one_of({"tessera", "regtest"}));
  for_each_chain_number([&](std::string_view key, auto member, auto least, auto most) {
    chain.*member = table.get(key, chain.*member, least, most);
  });
  if (const std::optional<Value> rule = table.find("difficulty");
      rule && rule->one_of({"bitcoin", "validator"}) == "validator") {
    chain.difficulty = ledger::Difficulty::validator;
  } else if (const std::optional<Value> step = table.find("max_difficulty_step")) {
    step->fail(R"(counts only with difficulty = "validator")");
  }
  if (!ledger::target_of(chain.pow_limit_bits)) {
    table.at("pow_limit_bits").fail("must be a target in compact form, such as 0x1d00ffff");
  }
  if (const std::optional<Value> genesis = table.find("genesis")) {
    chain.genesis = genesis->parsed(parse_header, "a block header of 160 hexadecimal digits");
    if (!ledger::target_of(chain.genesis.bits)) genesis->fail("has bits that are no target");
  }
  return chain;
}

// Reads relays and pools, and remembers what may appear only once.
class MemberReader {
 public:
  wire::RosterRelay relay(const Table& table) {
    wire::RosterRelay relay;
    relay.id = table.at("id").between<wire::RelayId>(0, wire::kMaxRelays - 1);
    claim(table.at("id"), fmt::format("id {}", relay.id));
    relay.keys = keys(table);
    if (relay.keys.next && relay.keys.next->epoch() == relay.keys.current.epoch()) {
      table.at("next_key").fail("has the same ticket epoch as the key; make another next key");
    }
    relay.addresses = addresses(table.at("addresses"));
    relay.mesh_addresses = addresses(table.at("mesh_addresses"));
    return relay;
  }

  wire::RosterPool pool(const Table& table) {
    const auto name = table.get<std::string>("name");
    if (name.empty()) table.at("name").fail("must not be empty");
    claim(table.at("name"), "name " + config::quoted(name));
    return {name, keys(table)};
  }

 private:
  void claim(const Value& value, const std::string& what) {
    const auto [first, added] = lines_.emplace(what, value.line());
    if (!added) value.fail(fmt::format("repeats the {} of line {}", what, first->second));
  }

  wire::PublicKey key(const Value& value) {
    const wire::PublicKey key =
        value.parsed(parse_public_key, "a sound public key of 64 hexadecimal digits");
    claim(value, "key " + to_text(key));
    return key;
  }

  wire::KeyPair keys(const Table& table) {
    wire::KeyPair keys{.current = key(table.at("key"))};
    if (const std::optional<Value> next = table.find("next_key")) keys.next = key(*next);
    return keys;
  }

  std::vector<wire::Endpoint> addresses(const Value& list) {
    std::vector<wire::Endpoint> addresses;
    for (const Value& value : list.list()) {
      addresses.push_back(read_address(value));
      if (is_wildcard(addresses.back())) value.fail("must be an address that others can send to");
      claim(value, "address " + wire::to_string(addresses.back()));
    }
    if (addresses.empty()) list.fail("must hold at least one address");
    return addresses;
  }

  std::map<std::string, uint32_t> lines_;
};

std::string to_text(const ChainParams& chain) {
  const std::optional<ChainParams> preset = ChainParams::preset(chain.name);
  if (!preset) throw InputError("unknown chain \"{}\"; choose tessera or regtest", chain.name);
  std::string text = fmt::format("[chain]\npreset = {}\n", config::quoted(chain.name));
  if (chain.difficulty == ledger::Difficulty::validator) text += "difficulty = \"validator\"\n";
  for_each_chain_number([&](std::string_view key, auto member, auto...) {
    if (chain.*member != *preset.*member) text += fmt::format("{} = {}\n", key, chain.*member);
  });
  if (chain.genesis != preset->genesis) {
    text += fmt::format("genesis = \"{}\"\n", to_hex(bytes_of(chain.genesis)));
  }
  return text;
}

std::string to_text(const wire::KeyPair& keys) {
  std::string text = fmt::format("key = \"{}\"\n", config::to_text(keys.current));
  if (keys.next) text += fmt::format("next_key = \"{}\"\n", config::to_text(*keys.next));
  return text;
}

}  // namespace

wire::Roster parse_roster(std::string_view text, const std::filesystem::path& file) {
  const Table top = Table::parse(text, file);
  // A later version may have other keys, so the version is judged before them.
  if (const auto version = top.get("version", kRosterVersion); version != kRosterVersion) {
    top.at("version").fail(fmt::format("is {}, and this program reads only rosters of version {}",
                                       version, kRosterVersion));
  }
  top.allow_only({"version", "chain", "relay", "pool", "snapshot", "serial", "quorum", "signers",
                  "edition", "server"});
  top.at("version");
  read_servers(top);

  wire::Roster roster{.chain = read_chain(top.at("chain"))};
  read_signing(top, roster);
  MemberReader members;
  for (const Table& relay :
       top.tables("relay", {"id", "key", "next_key", "addresses", "mesh_addresses"})) {
    roster.relays.push_back(members.relay(relay));
  }
  std::ranges::sort(roster.relays, {}, &wire::RosterRelay::id);
  for (const Table& pool : top.tables("pool", {"name", "key", "next_key"})) {
    roster.pools.push_back(members.pool(pool));
  }
  if (const std::optional<Table> snapshot = top.table("snapshot", {"anchor", "digest"})) {
    roster.snapshot = {
        snapshot->at("anchor").parsed(ledger::Anchor::from_text,
                                      "an anchor as `tessera-relay snapshot` prints it"),
        snapshot->at("digest").parsed(ledger::Hash::from_hex, "64 hexadecimal digits")};
  }
  return roster;
}

wire::RosterPtr load_roster(const std::filesystem::path& file) {
  return load_roster_file(file).roster;
}

std::string to_text(const wire::RosterRelay& relay) {
  return fmt::format("[[relay]]\nid = {}\n{}addresses = {}\nmesh_addresses = {}\n", relay.id,
                     to_text(relay.keys), to_text(relay.addresses), to_text(relay.mesh_addresses));
}

std::string to_text(const wire::RosterPool& pool) {
  return fmt::format("[[pool]]\nname = {}\n{}", config::quoted(pool.name), to_text(pool.keys));
}

std::string to_text(const wire::RosterSnapshot& snapshot) {
  return fmt::format("[snapshot]\nanchor = \"{}\"\ndigest = \"{}\"\n", snapshot.anchor.to_text(),
                     snapshot.digest.hex());
}

std::string to_text(const wire::Roster& roster) {
  std::string text = fmt::format("version = {}\n", kRosterVersion);
  for (const auto& [key, value] : signing_values(roster))
    text += fmt::format("{} = {}\n", key, value);
  text += "\n" + to_text(roster.chain);
  if (roster.snapshot) text += "\n" + to_text(*roster.snapshot);
  for (const wire::RosterRelay& relay : roster.relays) text += "\n" + to_text(relay);
  for (const wire::RosterPool& pool : roster.pools) text += "\n" + to_text(pool);
  for (const Bytes& edition : roster.editions) text += "\n" + edition_table(edition);
  if (!roster.draft.empty()) text += "\n" + edition_table(roster.draft);
  return text;
}

wire::Roster without_signing(const wire::Roster& roster) {
  return {roster.chain, roster.relays, roster.pools, roster.snapshot};
}

void save_roster(const std::filesystem::path& file, const wire::Roster& roster) {
  const std::string text = to_text(roster);
  parse_roster(text, file);
  save_file(file, bytes_of_text(text));
}

}  // namespace tessera::config
