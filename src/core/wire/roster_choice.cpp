#include "wire/roster_choice.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/error.h"

namespace tessera::wire {
namespace {

constexpr std::string_view kSigners = "the signers";

std::string name_of(const RosterRelay& relay) { return fmt::format("relay {}", relay.id); }
std::string name_of(const RosterPool& pool) { return fmt::format("pool {:?}", pool.name); }

template <class Member>
std::set<PublicKey> keys_of(const std::vector<Member>& members) {
  std::set<PublicKey> keys;
  for (const Member& member : members) {
    for (const PublicKey& key : member.keys.all()) keys.insert(key);
  }
  return keys;
}

template <class Member>
bool lists(const std::vector<Member>& members, const Member& member) {
  return std::ranges::any_of(members, [&](auto& each) { return name_of(each) == name_of(member); });
}

const Dismissal* dismissal_of(const std::vector<Dismissal>& dismissals, const std::string& member) {
  const auto found = std::ranges::find(dismissals, member, &Dismissal::member);
  return found != dismissals.end() ? &*found : nullptr;
}

// `own` is an edited copy of `base`. Gives `later` without the members and keys that `own` has
// removed. A member that loses a key gets those that `own` has given it instead, if any.
template <class Member>
std::vector<Member> carry_removals(const std::vector<Member>& base, const std::vector<Member>& own,
                                   std::vector<Member> later,
                                   const std::vector<Dismissal>& dismissals) {
  const std::set<PublicKey> before = keys_of(base);
  const std::set<PublicKey> after = keys_of(own);
  const auto removed = [&](const PublicKey& key) {
    return (before.contains(key) && !after.contains(key)) ||
           std::ranges::any_of(dismissals, [&](auto& each) { return each.keys.has(key); });
  };
  std::vector<Member> kept;
  for (Member& member : later) {
    const bool dismissed = lists(base, member) && !lists(own, member);
    if (dismissed && dismissal_of(dismissals, name_of(member)) == nullptr) continue;
    std::vector<PublicKey> keys = member.keys.all();
    if (std::erase_if(keys, removed) > 0) {
      for (const Member& edited : own) {
        if (name_of(edited) != name_of(member)) continue;
        for (const PublicKey& key : edited.keys.all()) {
          if (!before.contains(key) && !member.keys.has(key)) keys.push_back(key);
        }
        std::ranges::stable_partition(keys, [&](auto& key) { return key == edited.keys.current; });
      }
    }
    if (keys.empty()) continue;
    member.keys = {keys[0], keys.size() > 1 ? std::optional(keys[1]) : std::nullopt};
    kept.push_back(std::move(member));
  }
  return kept;
}

// The same for signers. If too few would be left for a quorum, they stay as they are.
Signers carry_removals(const Signers& base, const Signers& own, Signers later) {
  std::erase_if(later.keys, [&](const PublicKey& key) {
    return std::ranges::count(base.keys, key) > std::ranges::count(own.keys, key);
  });
  return later.keys.size() >= later.quorum ? later : own;
}

template <class Member>
void add_lapsed(const std::vector<Member>& base, const std::vector<Member>& own,
                const std::vector<Member>& in_force, std::vector<std::string>& lapsed) {
  for (const Member& member : own) {
    if (std::ranges::count(base, member) + std::ranges::count(in_force, member) > 0) continue;
    lapsed.push_back(name_of(member));
  }
}

// The roster as its last edition has it. Without that edition's pool list, it has no pools.
Roster as_signed(const Roster& roster) {
  const Edition last = Edition::last_of(roster);
  return {.relays = last.relays(),
          .pools = decode_pools(signed_pool_list(roster)).value_or(std::vector<RosterPool>{}),
          .signers = last.signers()};
}

bool follows(const Edition& edition, const Roster& roster) {
  return edition.continues(roster) && edition.awaits(roster).empty();
}

// An unsigned change of the signers can take a voice away, but cannot ask for more of them.
bool rests_on_removed_signers(const Edition& next, const Roster& roster) {
  if (next.lacks(roster.chain, roster.signers) == 0) return false;
  if (roster.editions.empty()) return true;
  Signers left = Edition::last_of(roster).signers();
  std::erase_if(left.keys, [&](const PublicKey& key) {
    return std::ranges::count(roster.signers.keys, key) == 0;
  });
  return next.lacks(roster.chain, left) > 0;
}

bool move_on(Roster& roster, const Edition& next) {
  if (!follows(next, roster)) return false;
  if (!roster.editions.empty()) {
    const Edition last = Edition::last_of(roster);
    roster.signers = carry_removals(last.signers(), roster.signers, next.signers());
    roster.relays = carry_removals(last.relays(), roster.relays, next.relays(), roster.dismissals);
  }
  roster.pools = {};
  roster.editions.push_back(next.bytes());
  roster.draft.clear();
  return true;
}

// How many editions the two have in common, as far as the last of them shows.
size_t common_serial(const Roster& file, const Roster& held) {
  size_t serial = std::min(file.serial(), held.serial());
  for (; serial > 0; --serial) {
    const std::optional<Edition> theirs = Edition::parse(held.editions[serial - 1]);
    if (theirs && theirs->content == Edition::parse(file.editions[serial - 1])->content) break;
  }
  return serial;
}

void refuse_branch(const Roster& file, size_t common, const Roster& held) {
  Roster trunk{.chain = file.chain, .editions = file.editions};
  trunk.editions.resize(common);
  const std::optional<Edition> other = Edition::parse(held.editions[common]);
  if (!other || !follows(*other, trunk)) return;
  if (other->lacks(file.chain, {Edition::last_of(file).signers().keys, 1}) > 0) return;
  throw InputError(
      "another serial {} has been handed on, so nobody who has that would take this roster. Make "
      "the change in the newest one, which `tessera-relay roster export` prints",
      common + 1);
}

void take_held(Roster& roster, const Roster& held) {
  for (const Bytes& bytes : std::span(held.editions).subspan(roster.serial())) {
    const std::optional<Edition> next = Edition::parse(bytes);
    if (!next || (roster.editions.empty() && !next->describes(roster))) return;
    if (!move_on(roster, *next)) return;
  }
}

// Gives `roster`, which is the file moved on, its pools and the two pool lists that it needs.
void choose_pools(Roster& roster, const Roster& file, RosterChoice& choice) {
  const Bytes first = signed_pool_list(file);
  const Bytes last = signed_pool_list(roster);
  roster.pool_lists = {last, first};
  if (first == last) roster.pool_lists.pop_back();
  std::erase(roster.pool_lists, Bytes{});
  if (last.empty()) {
    choice.warnings.push_back(fmt::format(
        "the signed pools of serial {} are not known here until a peer has given them, and no "
        "other relay can take that serial from this one",
        roster.serial()));
  }
  if (roster.serial() == file.serial()) return;
  const std::vector<RosterPool> newest = as_signed(roster).pools;
  std::vector<RosterPool> base = file.editions.empty() ? file.pools : as_signed(file).pools;
  if (first.empty() && !file.editions.empty()) {
    // Any key that the file lacks may have been removed from it.
    base = file.pools;
    base.insert(base.end(), newest.begin(), newest.end());
  }
  roster.pools = carry_removals(base, file.pools, newest, roster.dismissals);
  add_lapsed(base, file.pools, roster.pools, choice.lapsed);
}

void explain(const Roster& roster, const Roster& file, RosterChoice& choice) {
  if (roster.serial() > file.serial() && !file.editions.empty()) {
    const Roster base = as_signed(file);
    add_lapsed(base.relays, file.relays, roster.relays, choice.lapsed);
    if (file.signers != base.signers && file.signers != roster.signers) {
      choice.lapsed.emplace_back(kSigners);
    }
  }
  if (!choice.lapsed.empty()) {
    choice.warnings.push_back(
        fmt::format("serial {} has replaced the roster file's unsigned changes to {}",
                    roster.serial(), fmt::join(choice.lapsed, ", ")));
  }
  for (const auto& [key, owner] : removed_unsigned(roster)) {
    choice.warnings.push_back(fmt::format(
        "the key {} of {} is not in the roster file, and is refused here. Serial {} lists it, so "
        "everyone else accepts it until its removal is signed",
        to_hex(key.bytes), owner, roster.serial()));
  }
}

// Those who are in the file's last edition, but not in the file.
std::set<std::string> removed_members(const Roster& file) {
  std::set<std::string> names;
  if (file.editions.empty()) return names;
  const auto add = [&](const auto& base, const auto& own) {
    for (const auto& member : base) {
      if (!lists(own, member)) names.insert(name_of(member));
    }
  };
  const Roster base = as_signed(file);
  add(base.relays, file.relays);
  add(base.pools, file.pools);
  return names;
}

// The file, with what was held for it. Its first draft may have got its last signatures elsewhere.
Roster with_held(Roster file, const Roster& held, bool needs_pools) {
  if (needs_pools) std::ranges::copy(held.pool_lists, std::back_inserter(file.pool_lists));
  if (file.editions.empty() && !held.editions.empty()) {
    const std::optional<Edition> draft = Edition::parse(file.draft);
    const std::optional<Edition> first = Edition::parse(held.editions.front());
    if (draft && first && draft->content == first->content && follows(*first, file)) {
      file.editions = {held.editions.front()};
      file.draft.clear();
    }
  }
  const std::set<std::string> removed = removed_members(file);
  for (const Dismissal& each : held.dismissals) {
    if (removed.contains(each.member) && each.file_edition == Edition::last_of(file).id()) {
      file.dismissals.push_back(each);
    }
  }
  return file;
}

}  // namespace

bool take_edition(Roster& roster, ByteView edition, bool vouched) {
  const std::optional<Edition> next = Edition::parse(edition);
  if (!next || (!vouched && (!next->has_link() || rests_on_removed_signers(*next, roster))))
    return false;
  if (roster.editions.empty()) {
    const std::optional<Edition> draft = Edition::parse(roster.draft);
    if (!draft || draft->content != next->content) return false;
  }
  return move_on(roster, *next);
}

RosterChoice choose_roster(const Roster& file, const Roster& held, bool needs_pools) {
  const Roster own = with_held(file, held, needs_pools);
  const auto roster = std::make_shared<Roster>(own);
  RosterChoice choice{roster};
  const size_t common = common_serial(own, held);
  if (common == own.serial()) {
    take_held(*roster, held);
  } else if (common > 0 && common < held.serial()) {
    refuse_branch(own, common, held);
  }
  if (common < held.serial() && (common < own.serial() || roster->serial() < held.serial())) {
    choice.warnings.push_back(fmt::format(
        "the editions that were taken before, up to serial {}, do not all follow from the roster "
        "file. Serial {} replaces them, and with them whatever they revoked",
        held.serial(), roster->serial()));
  }
  if (roster->editions.empty()) return choice;
  if (needs_pools) choose_pools(*roster, own, choice);
  explain(*roster, own, choice);
  return choice;
}

void note_dismissals(Roster& in_force, const Roster& file) {
  const Roster own = with_held(file, in_force, true);
  const std::set<std::string> removed = removed_members(own);
  if (removed.empty() || signed_pool_list(in_force).empty()) return;
  const auto note = [&](const auto& member) {
    const std::string name = name_of(member);
    if (!removed.contains(name) || dismissal_of(in_force.dismissals, name) != nullptr) return;
    in_force.dismissals.push_back({name, member.keys, Edition::last_of(own).id()});
  };
  // The file's own keys stand in for those of a member whom the newest edition lacks too.
  for (const Roster& edition : {as_signed(in_force), as_signed(own)}) {
    std::ranges::for_each(edition.relays, note);
    std::ranges::for_each(edition.pools, note);
  }
}

std::vector<std::string> edited_members(const Roster& old, const Roster& edited) {
  std::vector<std::string> names;
  add_lapsed(old.relays, edited.relays, {}, names);
  add_lapsed(old.pools, edited.pools, {}, names);
  if (old.signers != edited.signers) names.emplace_back(kSigners);
  return names;
}

std::map<PublicKey, std::string> owners_of(const Roster& roster) {
  std::map<PublicKey, std::string> owners;
  const auto add = [&](const auto& member) {
    for (const PublicKey& key : member.keys.all()) owners[key] = name_of(member);
  };
  for (const PublicKey& key : roster.signers.keys) owners[key] = "a signer";
  std::ranges::for_each(roster.relays, add);
  std::ranges::for_each(roster.pools, add);
  return owners;
}

std::map<PublicKey, std::string> removed_unsigned(const Roster& roster) {
  if (roster.editions.empty()) return {};
  std::map<PublicKey, std::string> removed = owners_of(as_signed(roster));
  for (const auto& [key, owner] : owners_of(roster)) removed.erase(key);
  return removed;
}

}  // namespace tessera::wire
