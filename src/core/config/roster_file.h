// The roster as a TOML file.
//
// A roster that loads is consistent: no id, pool name, key or address appears twice, every key is
// sound, and the two keys of a relay issue tickets of different epochs. Failures throw InputError.
#pragma once

#include <filesystem>

#include "wire/roster.h"

namespace tessera::config {

inline constexpr int kRosterVersion = 1;

// Refuses a roster without relays.
wire::RosterPtr load_roster(const std::filesystem::path& file);
// Accepts one, since a roster that is being built has none at first. `file` is for messages.
wire::Roster parse_roster(std::string_view text, const std::filesystem::path& file);

std::string to_text(const wire::Roster& roster);
// The tables that make up that text.
std::string to_text(const wire::RosterRelay& relay);
std::string to_text(const wire::RosterPool& pool);
std::string to_text(const wire::RosterSnapshot& snapshot);

// Only who takes part.
wire::Roster without_signing(const wire::Roster& roster);

// Writes only what parse_roster() accepts.
void save_roster(const std::filesystem::path& file, const wire::Roster& roster);

}  // namespace tessera::config
