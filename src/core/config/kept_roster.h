// The signed editions that a relay or a client keeps on disk, so that it never goes back.
// wire/roster_choice.h says how far they count.
#pragma once

#include <filesystem>

#include "wire/roster_choice.h"

namespace tessera::config {

// The file's name in a relay's data directory or a client's state directory.
inline constexpr std::string_view kKeptRoster = "signed-roster";

Bytes keep_roster(const wire::Roster& roster);
// The content of that file. Empty if there is none.
Bytes read_kept(const std::filesystem::path& file);
// Chooses between the roster file's `own` and what keep_roster() gave. `kept_file` is for messages.
wire::RosterChoice with_kept(const wire::Roster& own, ByteView kept,
                             const std::filesystem::path& kept_file, bool needs_pools);
// A relay's roster by `copy`, if that knows more than `kept`. Throws as with_kept() does.
wire::RosterPtr if_newer(const wire::Roster& own, ByteView copy, ByteView kept);

}  // namespace tessera::config
