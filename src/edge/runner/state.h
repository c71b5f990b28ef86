// A client's state directory: `headers` (see HeaderLog), `signed-roster`, and `memory`, which holds
// the tickets and is therefore private. A power cut at any moment leaves all usable. One process
// uses it at a time.
#pragma once

#include "client/client.h"
#include "runner/header_log.h"

namespace tessera::runner {

// The `memory` file's content. Decoding throws InputError, naming `path`.
Bytes encode_memory(const client::Memory& memory);
client::Memory decode_memory(ByteView bytes, const std::filesystem::path& path);

// `own`, or a later edition of it that is kept in `directory`, which another process may be using.
wire::RosterPtr roster_in_force(const wire::Roster& own, const std::filesystem::path& directory);

class State {
 public:
  // Makes the directory if need be. Throws InputError if it is in use or cannot be understood.
  State(const std::filesystem::path& directory, const wire::Roster& roster);

  // As they were when it was opened.
  const std::shared_ptr<const ledger::HeaderTree>& headers() const {
    return log_.content().headers;
  }
  const client::Memory& memory() const { return memory_; }

  // The roster that it was opened with, or a later edition of it that was kept here.
  const wire::RosterPtr& roster() const { return roster_; }
  // If that fails, save() tries again.
  void keep(wire::RosterPtr roster);

  HeaderLog& log() { return log_; }
  // Flushes the log, and writes `memory` if it changed. The tip is the log's business.
  void save(const client::Memory& memory);

 private:
  void write_roster();

  std::filesystem::path memory_path_;
  Descriptor lock_;
  wire::RosterPtr roster_;
  wire::RosterPtr unkept_;
  Bytes saved_;
  std::vector<client::Memory::Neighbour> saved_neighbours_;
  client::Memory memory_;
  HeaderLog log_;
};

}  // namespace tessera::runner
