#include "config/roster_editor.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <sstream>

#include "base/save_file.h"
#include "config/addresses.h"
#include "config/key_file.h"
#include "config/roster_diff.h"
#include "config/roster_file.h"
#include "config/roster_signing.h"

namespace tessera::config {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> split_lines(std::string_view text) {
  std::vector<std::string> lines;
  std::istringstream in{std::string(text)};
  for (std::string line; std::getline(in, line);) {
    if (line.ends_with('\r')) line.pop_back();
    lines.push_back(line);
  }
  return lines;
}

bool is(const Member& member, const wire::RosterRelay& relay) { return member == Member(relay.id); }
bool is(const Member& member, const wire::RosterPool& pool) { return member == Member(pool.name); }

std::string name_of(const Member& member) {
  if (const auto* id = std::get_if<wire::RelayId>(&member)) return fmt::format("relay {}", *id);
  return "pool " + config::quoted(std::get<std::string>(member));
}

// The reader takes more, since an edition that has been signed must open for good.
void refuse_too_many(const std::vector<wire::Endpoint>& addresses) {
  if (addresses.size() > kMaxAddresses) {
    throw InputError("a relay can have {} addresses of each kind, and these are {}: {}",
                     kMaxAddresses, addresses.size(), to_text(addresses));
  }
}

void refuse_too_many(const wire::RosterRelay& relay) {
  refuse_too_many(relay.addresses);
  refuse_too_many(relay.mesh_addresses);
}

// Saving replaces the file, so whoever has waited may hold a former one.
Descriptor lock_file(const fs::path& path) {
  const std::string doing = "cannot edit " + path.string();
  for (;;) {
    Descriptor file(checked(open(path.c_str(), O_RDONLY | O_CLOEXEC), doing));
    checked(flock(file.get(), LOCK_EX), doing);
    struct stat held{};
    struct stat named{};
    checked(fstat(file.get(), &held), doing);
    checked(stat(path.c_str(), &named), doing);
    if (held.st_ino == named.st_ino) return file;
  }
}

// Such a key lies on a server, whose thief would then have a vote on its removal.
void refuse_member_as_signer(const wire::Roster& roster, const wire::PublicKey& signer) {
  const auto holds = [&](const auto& member) { return member.keys.has(signer); };
  if (std::ranges::any_of(roster.relays, holds) || std::ranges::any_of(roster.pools, holds)) {
    throw InputError("{} is a relay's or a pool's key, and a signer needs one of its own",
                     to_text(signer));
  }
}

}  // namespace

RosterEditor::RosterEditor(const fs::path& file) : file_(fs::weakly_canonical(absolute(file))) {
  lock_ = lock_file(file_);
  const std::string content = read_text(file_);
  roster_ = parse_roster(content, file_);
  lines_ = split_lines(content);
  if (content.find("\r\n") != std::string::npos) line_end_ = "\r\n";
  signed_pools_ = signed_pools(roster_, lines_);
}

std::vector<std::string> RosterEditor::unsigned_changes() const {
  return config::unsigned_changes(roster_, lines_);
}

void RosterEditor::add(const wire::RosterRelay& relay) {
  refuse_too_many(relay);
  roster_.relays.push_back(relay);
  std::ranges::sort(roster_.relays, {}, &wire::RosterRelay::id);
  append(to_text(relay));
  save();
}

void RosterEditor::add(const wire::RosterPool& pool) {
  roster_.pools.push_back(pool);
  append(to_text(pool));
  save();
}

void RosterEditor::erase_table(const Value& table) {
  uint32_t last_line = table.line();
  for (const Value& value : table.table().values()) {
    last_line = std::max(last_line, value.last_line());
  }
  const bool gap_above = table.line() > 1 && lines_[table.line() - 2].empty();
  erase(table.line() - (gap_above ? 1 : 0), last_line);
}

void RosterEditor::remove(const Member& member) {
  erase_table(table_of(member));
  std::erase_if(roster_.relays, [&](const auto& relay) { return is(member, relay); });
  std::erase_if(roster_.pools, [&](const auto& pool) { return is(member, pool); });
  save();
}

void RosterEditor::set_next_key(const Member& member, const wire::PublicKey& key) {
  const Table table = table_of(member).table();
  if (const std::optional<Value> next = table.find("next_key")) {
    replace(*next, to_text(key));
  } else {
    lines_.insert(lines_.begin() + table.at("key").last_line(),
                  fmt::format("next_key = \"{}\"", to_text(key)));
  }
  keys_of(member).next = key;
  save();
}

void RosterEditor::promote(const Member& member) {
  const Table table = table_of(member).table();
  wire::KeyPair& keys = keys_of(member);
  if (!keys.next) throw InputError("{} has no next key to promote", name_of(member));
  keys = {.current = *keys.next};
  replace(table.at("key"), to_text(keys.current));
  erase_but_comments(table.at("next_key").line(), table.at("next_key").last_line());
  save();
}

void RosterEditor::set_snapshot(const wire::RosterSnapshot& snapshot) {
  if (const std::optional<Value> table = document().find("snapshot")) {
    replace(table->table().at("anchor"), snapshot.anchor.to_text());
    replace(table->table().at("digest"), snapshot.digest.hex());
  } else {
    append(to_text(snapshot));
  }
  roster_.snapshot = snapshot;
  save();
}

void RosterEditor::move(wire::RelayId relay, const std::vector<wire::Endpoint>& addresses,
                        const std::vector<wire::Endpoint>& mesh_addresses) {
  const auto set = [&](std::string_view key, auto member, const std::vector<wire::Endpoint>& to) {
    if (to.empty()) return;
    refuse_too_many(to);
    rewrite(table_of(relay).table().at(key), key, to_text(to));
    (*std::ranges::find(roster_.relays, relay, &wire::RosterRelay::id)).*member = to;
  };
  set("addresses", &wire::RosterRelay::addresses, addresses);
  set("mesh_addresses", &wire::RosterRelay::mesh_addresses, mesh_addresses);
  save();
}

void RosterEditor::add_signer(const wire::PublicKey& key) {
  refuse_member_as_signer(roster_, key);
  auto& [keys, quorum] = roster_.signers;
  const size_t former = keys.size();
  keys.push_back(key);
  // It may have fallen only for want of signers.
  if (quorum == former && quorum < signers_in_office(roster_).quorum) ++quorum;
  const uint32_t chosen = quorum;
  // Two signers may have a quorum of one from an earlier release's default.
  if (former <= 2 || quorum == default_quorum(former))
    quorum = std::max(quorum, default_quorum(keys.size()));
  save_signing(roster_.editions.empty() || (quorum == chosen && states_quorum()));
}

void RosterEditor::remove_signer(const wire::PublicKey& key) {
  if (std::erase(roster_.signers.keys, key) == 0) {
    throw InputError("{} lists no signer {}", file_.string(), to_text(key));
  }
  if (roster_.signers.keys.empty()) throw InputError("that is the last signer; add another first");
  auto& [keys, quorum] = roster_.signers;
  const uint32_t in_office = signers_in_office(roster_).quorum;
  if (!states_quorum()) quorum = std::max(default_quorum(keys.size()), std::min(quorum, in_office));
  // The next add_signer() must know to raise it again. Otherwise the result is refused.
  if (quorum > keys.size() && (keys.size() == 1 || quorum <= in_office)) --quorum;
  save_signing(states_quorum());
}

void RosterEditor::set_quorum(uint32_t signers) {
  if (roster_.signers.keys.empty()) throw InputError("{} lists no signer yet", file_.string());
  roster_.signers.quorum = signers;
  save_signing();
}

void RosterEditor::sign(const wire::SecretKey& key) {
  for (const wire::RosterRelay& relay : roster_.relays) {
    if (roster_.editions.empty() ||
        std::ranges::count(wire::Edition::last_of(roster_).relays(), relay) == 0)
      refuse_too_many(relay);
  }
  for (const wire::PublicKey& signer : roster_.signers.keys)
    refuse_member_as_signer(roster_, signer);
  // Only the last edition and the draft can change.
  const size_t settled = std::max(roster_.serial(), 1U) - 1;
  sign_roster(roster_, key);
  const std::vector<Value> tables = document().list("edition");
  for (size_t i = tables.size(); i > settled; --i) erase_table(tables[i - 1]);
  for (const Bytes& edition : std::span(roster_.editions).subspan(settled)) {
    append(edition_table(edition));
  }
  if (!roster_.draft.empty()) append(edition_table(roster_.draft));
  save_signing();
}

bool RosterEditor::states_quorum() const { return document().find("quorum").has_value(); }

// A file that states no quorum has a majority. That tells one which nobody has chosen or signed.
void RosterEditor::save_signing(bool with_quorum) {
  with_quorum |= roster_.signers.quorum != default_quorum(roster_.signers.keys.size());
  uint32_t line = document().at("version").last_line();
  for (const auto& [key, value] : signing_values(roster_)) {
    const std::optional<Value> old = document().find(key);
    if (key == "quorum" && !with_quorum) {
      if (old) erase_but_comments(old->line(), old->last_line());
      continue;
    }
    if (old) {
      rewrite(*old, key, value);
    } else {
      lines_.insert(lines_.begin() + line, fmt::format("{} = {}", key, value));
    }
    line = document().at(key).last_line();
  }
  save();
}

Table RosterEditor::document() const { return Table::parse(text(), file_); }

Value RosterEditor::table_of(const Member& member) const {
  const bool is_relay = std::holds_alternative<wire::RelayId>(member);
  for (const Value& value : document().list(is_relay ? "relay" : "pool")) {
    const Table table = value.table();
    const Member named =
        is_relay ? Member(table.get<wire::RelayId>("id")) : Member(table.get<std::string>("name"));
    if (named == member) return value;
  }
  throw InputError(
      "{} lists no {}{}", file_.string(), name_of(member),
      roster_.editions.empty()
          ? ""
          : ". A later edition may: start from what `tessera-relay roster export` prints");
}

wire::KeyPair& RosterEditor::keys_of(const Member& member) {
  const auto matches = [&](const auto& entry) { return is(member, entry); };
  return std::holds_alternative<wire::RelayId>(member)
             ? std::ranges::find_if(roster_.relays, matches)->keys
             : std::ranges::find_if(roster_.pools, matches)->keys;
}

void RosterEditor::append(std::string_view table) {
  lines_.emplace_back();
  std::ranges::move(split_lines(table), std::back_inserter(lines_));
}

void RosterEditor::replace(const Value& value, std::string_view text) {
  std::string& line = lines_[value.last_line() - 1];
  const auto old = value.as<std::string>();
  const size_t at = line.find(old);
  if (at == std::string::npos) value.fail("is not written plainly; edit it by hand");
  line.replace(at, old.size(), text);
}

// For numbers, keys and addresses, in which a '#' cannot occur.
void RosterEditor::rewrite(const Value& old, std::string_view key, std::string_view value) {
  const std::string& last = lines_[old.last_line() - 1];
  const size_t comment =
      last.find_last_not_of(" \t", std::min(last.find('#'), last.size()) - 1) + 1;
  const std::string& first = lines_[old.line() - 1];
  std::string line = fmt::format("{}{} = {}{}", first.substr(0, first.find_first_not_of(" \t")),
                                 key, value, last.substr(comment));
  lines_[old.last_line() - 1] = std::move(line);
  erase_but_comments(old.line(), old.last_line() - 1);
}

// For the same kinds of value.
void RosterEditor::erase_but_comments(uint32_t first_line, uint32_t last_line) {
  for (uint32_t number = last_line; number >= first_line; --number) {
    std::string& line = lines_[number - 1];
    if (const size_t comment = line.find('#'); comment != std::string::npos) {
      const size_t indent = line.find_first_not_of(" \t");
      line.erase(indent, comment - indent);
    } else {
      erase(number, number);
    }
  }
}

void RosterEditor::erase(uint32_t first_line, uint32_t last_line) {
  lines_.erase(lines_.begin() + first_line - 1, lines_.begin() + last_line);
}

std::string RosterEditor::text() const {
  return fmt::format("{}{}", fmt::join(lines_, line_end_), line_end_);
}

// The comment is there only for as long as it is needed.
void RosterEditor::note_signed_pools() {
  std::erase_if(lines_,
                [](const std::string& line) { return line.starts_with(kSignedPoolsComment); });
  if (!signed_pools_ || signed_pools(roster_, {})) return;
  const Bytes list = wire::encode_pools(*signed_pools_);
  if (wire::is_signed_pool_list(roster_, list))
    lines_.push_back(fmt::format("{}{}", kSignedPoolsComment, to_hex(list)));
}

void RosterEditor::save() {
  note_signed_pools();
  const std::string edited = text();
  try {
    if (to_text(parse_roster(edited, file_)) != to_text(roster_)) {
      throw InputError("{} has several entries on one line; edit it by hand", file_.string());
    }
  } catch (const InputError& error) {
    throw InputError("the roster was not changed, since the result would be wrong: {}",
                     error.what());
  }
  save_file(file_, bytes_of_text(edited));
}

}  // namespace tessera::config
