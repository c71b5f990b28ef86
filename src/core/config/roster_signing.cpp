#include "config/roster_signing.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "config/key_file.h"

namespace tessera::config {
namespace {

using wire::Edition;

std::optional<Bytes> parse_edition(std::string_view text) {
  const std::optional<Bytes> bytes = from_hex(text);
  return bytes && Edition::parse(*bytes) ? bytes : std::nullopt;
}

wire::Signers read_signers(const Table& top) {
  wire::Signers signers;
  for (const Value& value : top.list("signers")) {
    const wire::PublicKey key =
        value.parsed(parse_public_key, "a sound public key of 64 hexadecimal digits");
    if (std::ranges::count(signers.keys, key) > 0) value.fail("names one key twice");
    if (signers.keys.size() == wire::kMaxSigners) {
      value.fail(fmt::format("may name {} keys at most", wire::kMaxSigners));
    }
    signers.keys.push_back(key);
  }
  signers.quorum = default_quorum(signers.keys.size());
  if (const std::optional<Value> quorum = top.find("quorum")) {
    signers.quorum = quorum->between<uint32_t>(1, wire::kMaxSigners);
    if (signers.quorum > signers.keys.size()) {
      quorum->fail(fmt::format("is more than the number of signers, {}", signers.keys.size()));
    }
  }
  return signers;
}

uint32_t written_serial(const wire::Roster& roster) {
  return roster.serial() + (roster.draft.empty() ? 0 : 1);
}

// Only an edition with its quorums is one of the roster's.
void add_edition(wire::Roster& roster, const Edition& edition) {
  roster.draft = edition.bytes();
  if (edition.awaits(roster).empty()) roster.editions.push_back(std::exchange(roster.draft, {}));
}

// The draft, unless the roster has been edited since that was begun.
Edition edition_to_sign(const wire::Roster& roster) {
  const std::optional<Edition> draft = Edition::parse(roster.draft);
  return draft && draft->has_link() && draft->describes(roster) ? *draft : Edition::next_of(roster);
}

}  // namespace

uint32_t default_quorum(size_t signers) { return static_cast<uint32_t>(signers / 2 + 1); }

wire::Signers signers_in_office(const wire::Roster& roster) {
  return roster.editions.empty() ? wire::Signers{} : Edition::last_of(roster).signers();
}

void read_signing(const Table& top, wire::Roster& roster) {
  roster.signers = read_signers(top);
  for (const Table& table : top.tables("edition", {"signed"})) {
    if (!roster.draft.empty()) {
      table.fail("the [[edition]] before this one lacks signatures, or is of another genesis");
    }
    const Bytes bytes = table.at("signed").parsed(parse_edition, "as `roster sign` wrote it");
    const Edition edition = Edition::parse(bytes).value();
    if (edition.serial() != roster.serial() + 1) {
      table.fail(fmt::format("this [[edition]] has serial {}, but {} must come next",
                             edition.serial(), roster.serial() + 1));
    }
    if (!edition.continues(roster)) {
      table.fail(edition.has_link()
                     ? "this [[edition]] was made from another roster than the one before it"
                     : "release 0.2.0 has signed this [[edition]], so no newer program would take "
                       "it; delete it, lower `serial`, and sign again");
    }
    add_edition(roster, edition);
  }
  const uint32_t serial = written_serial(roster);
  if (serial > 0 && roster.signers.keys.empty()) top.fail("a signed roster must name `signers`");
  if (top.get("serial", serial) != serial) {
    top.at("serial").fail(fmt::format(
        "must be {}, the number of [[edition]] tables; only `roster sign` raises it", serial));
  }
}

std::vector<std::pair<std::string, std::string>> signing_values(const wire::Roster& roster) {
  if (roster.signers.keys.empty()) return {};
  std::vector<std::string> keys;
  keys.reserve(roster.signers.keys.size());
  for (const wire::PublicKey& key : roster.signers.keys)
    keys.push_back(config::quoted(to_text(key)));
  return {{"serial", fmt::to_string(written_serial(roster))},
          {"quorum", fmt::to_string(roster.signers.quorum)},
          {"signers", fmt::format("[{}]", fmt::join(keys, ", "))}};
}

std::string edition_table(ByteView edition) {
  return fmt::format("[[edition]]\nsigned = \"{}\"\n", to_hex(edition));
}

void sign_roster(wire::Roster& roster, const wire::SecretKey& key) {
  if (roster.relays.empty()) throw InputError("the roster lists no relay yet");
  if (!wire::fits_an_edition(roster)) {
    throw InputError("the roster has too many addresses or pools to be handed on");
  }
  if (std::ranges::count(signers_in_office(roster).keys, key.public_key()) == 0 &&
      std::ranges::count(roster.signers.keys, key.public_key()) == 0) {
    throw InputError("{} is not among the roster's signers; `roster add-signer` names one",
                     to_text(key.public_key()));
  }
  if (wire::is_as_signed(roster)) {
    Edition last = Edition::last_of(roster);
    last.sign(roster.chain, key);
    roster.editions.back() = last.bytes();
    roster.draft.clear();
    return;
  }
  Edition next = edition_to_sign(roster);
  next.sign(roster.chain, key);
  add_edition(roster, next);
}

std::string signing_state(const wire::Roster& roster) {
  if (roster.signers.keys.empty()) return "The roster is not signed.";
  if (wire::is_as_signed(roster)) {
    const bool linked = roster.serial() == 1 || Edition::last_of(roster).has_link();
    return fmt::format("Serial {} is signed{}.", roster.serial(),
                       linked ? "" : " by release 0.2.0, so newer programs take it only as a file");
  }
  const Edition next = edition_to_sign(roster);
  std::vector<std::string> needs;
  for (const wire::Signers& signers : next.awaits(roster)) {
    std::vector<std::string> others;
    for (const wire::PublicKey& key : signers.keys) {
      if (next.lacks(roster.chain, {{key}}) > 0) others.push_back(to_text(key));
    }
    needs.push_back(fmt::format("{} more of these have signed: {}",
                                next.lacks(roster.chain, signers), fmt::join(others, ", ")));
  }
  return fmt::format("Serial {} is not handed on until {}", next.serial(),
                     fmt::join(needs, "; and "));
}

}  // namespace tessera::config
