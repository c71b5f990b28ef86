#include "config/roster_diff.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

#include "config/addresses.h"
#include "config/key_file.h"
#include "config/roster_file.h"
#include "wire/roster_edition.h"

namespace tessera::config {
namespace {

// Each try hashes the whole list.
constexpr size_t kMostAddedPools = 64;

// The values of each thing that a roster lists, by their names.
using Facts = std::map<std::string, std::string>;
using Entries = std::map<std::string, Facts>;

Facts facts_of(const wire::KeyPair& keys) {
  Facts facts{{"key", to_text(keys.current)}};
  if (keys.next) facts["next_key"] = to_text(*keys.next);
  return facts;
}

Entries signed_entries(const wire::Roster& roster) {
  Entries entries;
  for (const wire::RosterRelay& relay : roster.relays) {
    Facts& facts = entries[fmt::format("relay {}", relay.id)] = facts_of(relay.keys);
    facts["addresses"] = to_text(relay.addresses);
    facts["mesh_addresses"] = to_text(relay.mesh_addresses);
  }
  for (const wire::RosterPool& pool : roster.pools)
    entries[fmt::format("pool {:?}", pool.name)] = facts_of(pool.keys);
  for (const wire::PublicKey& key : roster.signers.keys) entries["signer " + to_text(key)];
  if (!roster.signers.keys.empty())
    entries["signing"]["quorum"] = fmt::to_string(roster.signers.quorum);
  return entries;
}

Entries all_entries(const wire::Roster& roster) {
  Entries entries = signed_entries(roster);
  for (const Bytes& bytes : roster.editions) {
    if (const auto edition = wire::Edition::parse(bytes))
      entries[fmt::format("edition {}", edition->serial())]["id"] =
          fmt::format("{:016x}", edition->id());
  }
  std::istringstream tables(
      to_text(wire::Roster{.chain = roster.chain, .snapshot = roster.snapshot}));
  std::string table;
  for (std::string line; std::getline(tables, line);) {
    if (line.starts_with('[')) table = line;
    if (const size_t equals = line.find(" = "); equals != line.npos && !table.empty())
      entries[table][line.substr(0, equals)] = line.substr(equals + 3);
  }
  return entries;
}

Entries all_entries(const RosterFile& file) {
  Entries entries = all_entries(*file.roster);
  for (const wire::HostPort& server : file.servers) entries["server " + server.url()];
  return entries;
}

std::string line_of(char sign, const std::string& name, const Facts& facts) {
  std::string line = fmt::format("{} {}", sign, name);
  for (char separator = ':'; const auto& [key, value] : facts)
    line += fmt::format("{} {} {}", std::exchange(separator, ','), key, value);
  return line;
}

std::vector<std::string> changes(Entries old, const Entries& changed) {
  std::vector<std::string> lines;
  for (const auto& [name, facts] : old) {
    if (!changed.contains(name)) lines.push_back(line_of('-', name, facts));
  }
  for (auto [name, facts] : changed) {
    const auto before = old.find(name);
    if (before == old.end()) {
      lines.push_back(line_of('+', name, facts));
      continue;
    }
    for (const auto& [key, value] : before->second) facts.try_emplace(key, "none");
    for (const auto& [key, value] : facts) {
      const std::string& was = before->second.try_emplace(key, "none").first->second;
      if (was != value) lines.push_back(fmt::format("~ {}: {} {} -> {}", name, key, was, value));
    }
  }
  return lines;
}

}  // namespace

std::vector<std::string> roster_changes(const wire::Roster& old, const wire::Roster& changed) {
  return changes(all_entries(old), all_entries(changed));
}

std::vector<std::string> roster_changes(const RosterFile& old, const RosterFile& changed) {
  return changes(all_entries(old), all_entries(changed));
}

std::vector<std::string> unsigned_changes(const wire::Roster& roster,
                                          std::span<const std::string> lines) {
  if (roster.editions.empty()) return changes({}, signed_entries(roster));
  const wire::Edition last = wire::Edition::last_of(roster);
  const auto pools = signed_pools(roster, lines);
  std::vector<std::string> found =
      changes(signed_entries({.relays = last.relays(),
                              .pools = pools.value_or(std::vector<wire::RosterPool>()),
                              .signers = last.signers()}),
              signed_entries(roster));
  if (!pools) {
    found.push_back(fmt::format(
        "~ pools: they are not those of serial {}, and the file does not show how, so all are "
        "listed as new; `roster diff` compares it with a copy of that serial",
        last.serial()));
  }
  return found;
}

std::optional<std::vector<wire::RosterPool>> signed_pools(const wire::Roster& roster,
                                                          std::span<const std::string> lines) {
  if (roster.editions.empty()) return std::nullopt;
  for (const std::string_view line : lines) {
    if (!line.starts_with(kSignedPoolsComment)) continue;
    const std::optional<Bytes> list = from_hex(line.substr(kSignedPoolsComment.size()));
    if (list && wire::is_signed_pool_list(roster, *list)) return wire::decode_pools(*list);
  }
  std::vector<wire::RosterPool> pools = roster.pools;
  while (!wire::is_signed_pool_list(roster, wire::encode_pools(pools))) {
    if (pools.empty() || pools.size() + kMostAddedPools == roster.pools.size()) return std::nullopt;
    pools.pop_back();
  }
  return pools;
}

}  // namespace tessera::config
