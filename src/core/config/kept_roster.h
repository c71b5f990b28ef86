// The signed editions that a relay or a client keeps on disk, so that it never goes back.
//
// They are trusted no more than the network: they count only as far as they follow from the
// roster file. A file with other signers therefore overrides them, and damage loses only time.
#pragma once

#include "wire/roster.h"

namespace tessera::config {

// The file's name in a relay's data directory or a client's state directory.
inline constexpr std::string_view kKeptRoster = "signed-roster";

Bytes keep_roster(const wire::Roster& roster);
// `own`, moved on by what keep_roster() gave; or `own` itself if nothing follows from it.
wire::RosterPtr with_kept(const wire::RosterPtr& own, ByteView kept, bool needs_pools);

}  // namespace tessera::config
