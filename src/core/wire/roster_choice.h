// Which roster is in force, given a program's file and the editions that it has taken since.
// Relays and clients decide it here, at every start and reload. docs/roster.md has it as a table.
//
// - Later editions that follow from the file win over it, so nobody goes back.
// - A key that was removed from the file without a signature stays out, for as long as the later
//   editions list it. The file's other unsigned changes end with the next edition, since an added
//   key that outlived it could never be revoked.
// - A member that was removed so stays out under any key, since the file may be older than the key
//   that was stolen. Only a Dismissal, which says what keys were meant, lets in one signed later.
// - A file with another first edition, or with none, has started again, and wins.
// - A file that branches off the editions held is refused, since nobody else would follow it. It
//   wins only if it has dismissed the signers of the other branch.
// - Editions on disk are checked as those from the network are, so damage loses only time.
#pragma once

#include "wire/roster_edition.h"

namespace tessera::wire {

// Moves the roster on to an edition from the network, if that follows its last. It then lists no
// pools. A first edition links to nothing, so it is taken only if it is the roster's own draft. One
// of release 0.2.0, or one that rests on signers who were removed unsigned, must be `vouched` for.
bool take_edition(Roster& roster, ByteView edition, bool vouched = false);

struct RosterChoice {
  RosterPtr roster;
  // The members whose unsigned changes in the file are not in force, as "relay 3".
  std::vector<std::string> lapsed;
  // Sentences for the operator, on whatever is in force here but not elsewhere, or the reverse.
  std::vector<std::string> warnings;
};

// Of `held`, only the editions, pool lists and dismissals count, and the first two may be damaged.
// Unless it `needs_pools`, a roster newer than the file lists none. Throws InputError for a branch.
RosterChoice choose_roster(const Roster& file, const Roster& held, bool needs_pools);
// Notes the keys of those whom its file has removed. Only for a roster that is known to be the
// newest: one that is still catching up would note keys that are older than the stolen one.
void note_dismissals(Roster& in_force, const Roster& file);

// The members that `edited` has added or changed, named as in RosterChoice::lapsed.
std::vector<std::string> edited_members(const Roster& old, const Roster& edited);
// Each key of a roster's members and signers, with a name for its owner.
std::map<PublicKey, std::string> owners_of(const Roster& roster);
// Those of its last edition's that it does not have.
std::map<PublicKey, std::string> removed_unsigned(const Roster& roster);

}  // namespace tessera::wire
