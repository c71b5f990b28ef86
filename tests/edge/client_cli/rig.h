// Two real relays on regtest, and `tessera-client` pointed at them.
#pragma once

#include "e2e/network.h"
#include "runner/chains.h"
#include "support/paths.h"

namespace tessera::e2e {

class Rig : public Network {
 protected:
  // `settings` end each relay.toml.
  void start_relays(const std::string& settings = "") {
    if (!files_.roster) create(2, settings, kRegtest);
    for (const size_t relay : {0, 1}) start(relay);
  }
  void stop_relays() { relays_.clear(); }

  Command client(const std::string& verb, const Command& more = {}) const {
    return Command{"tessera-client", verb, "--roster", files_.roster_file()} + more;
  }
  Finished submit_all(const std::vector<ledger::BlockPtr>& blocks, const Command& more = {}) {
    std::vector<ByteView> bytes(blocks.size());
    std::ranges::transform(blocks, bytes.begin(), [](const auto& block) { return block->bytes(); });
    return submit(bytes, more);
  }
};

// The name by which a Process finds a program that is not the project's.
inline std::string foreign(const std::filesystem::path& program) {
  return relative(program, TESSERA_BIN_DIR);
}

// A field of the last line of this kind that `follow` has printed, or null.
inline Json last(const Process& follower, std::string_view event, const std::string& field) {
  const auto events = follower.events(event);
  return events.empty() ? nullptr : events.back().at(field);
}

inline bool reaches(const Process& follower, const std::string& tip) {
  return eventually([&] { return last(follower, "tip", "hash") == tip; });
}

}  // namespace tessera::e2e
