// Which roster is in force, given a program's file and the editions that it has taken since.
// Relays and clients decide it here, at every start and reload. docs/roster.md has it as a table.
//
// - Later editions that follow from the file win over it, so nobody goes back.
// - A key that was removed from the file without a signature stays out, for as long as the later
//   editions list it. The file's other unsigned changes end with the next edition, since an added
//   key that outlived it could never be revoked.
// - A file with another first edition, or with none, has started again, and wins.
// - A file that branches off the editions held is refused, since nobody else would follow it. It
//   wins only if it has dismissed the signers of the other branch.
// - Editions on disk are checked as those from the network are, so damage loses only time.
#pragma once

#include "wire/roster_edition.h"

namespace tessera::wire {

// Moves the roster on to an edition from the network, if that follows its last and has a quorum of
// its signers as they stand. It then lists no pools. A first edition links to nothing, so it is
// taken only if it is the roster's own draft.
bool take_edition(Roster& roster, ByteView edition);

struct RosterChoice {
  RosterPtr roster;
  // The members whose unsigned changes in the file are not in force, as "relay 3".
  std::vector<std::string> lapsed;
  // Sentences for the operator, on whatever is in force here but not elsewhere, or the reverse.
  std::vector<std::string> warnings;
};

// Of `held`, only the editions and the pool lists count, and they may be damaged. Unless it
// `needs_pools`, a roster newer than the file lists none. Throws InputError for a branch.
RosterChoice choose_roster(const Roster& file, const Roster& held, bool needs_pools);

// Each key of a roster's members and signers, with a name for its owner.
std::map<PublicKey, std::string> owners_of(const Roster& roster);
// Those of its last edition's that it does not have.
std::map<PublicKey, std::string> removed_unsigned(const Roster& roster);

}  // namespace tessera::wire
