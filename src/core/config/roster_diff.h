// What one roster changes against another, for whoever must approve it.
//
// An edition holds only a hash of its pools. To say how they have changed, a file needs the signed
// list: it is the start of the file's own if pools were only added, and otherwise the editor leaves
// it in a comment. Either counts only if it has the edition's hash, so a file cannot mislead a
// signer.
#pragma once

#include "config/roster_servers.h"

namespace tessera::config {

// A line for each change, which starts with +, - or ~. Empty if they mean the same.
std::vector<std::string> roster_changes(const wire::Roster& old, const wire::Roster& changed);
// The same with their servers.
std::vector<std::string> roster_changes(const RosterFile& old, const RosterFile& changed);
// The same against its last edition, for what is signed. If the edition's pools are not known and
// differ, it says so and lists every pool.
std::vector<std::string> unsigned_changes(const wire::Roster& roster,
                                          std::span<const std::string> lines);

// Those of the last edition, if the roster or the lines of its file show them.
std::optional<std::vector<wire::RosterPool>> signed_pools(const wire::Roster& roster,
                                                          std::span<const std::string> lines);
inline constexpr std::string_view kSignedPoolsComment =
    "# The last edition's pools, for `roster sign`: ";

}  // namespace tessera::config
