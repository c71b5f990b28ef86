// A client's state directory: `headers` (see HeaderLog), `floor` (see WorkFloor), `risk` (see
// RiskFile), `signed-roster`, and `memory`, which holds the tickets and is therefore private. A
// power cut at any moment leaves all usable. One process uses it at a time.
#pragma once

#include "client/client.h"
#include "runner/header_log.h"
#include "runner/work_floor.h"

namespace tessera::runner {

// `own`, or a later edition of it that is kept in `directory`, which another process may be using.
wire::RosterPtr roster_in_force(const wire::Roster& own, const std::filesystem::path& directory);
// Likewise its tickets and vouchers. None if they cannot be read: they are private to its user.
std::vector<client::Memory::Relay> tickets_in(const std::filesystem::path& directory);

// What a client keeps from strangers. Each is a file, so that it binds a `submit` too.
struct Discretion {
  bool by_proxy = false;
  bool one_address = false;
  bool relays_only = false;
  std::vector<wire::Endpoint> addresses{};  // the public ones that it binds. Ports are not kept.
  std::vector<wire::Endpoint> hidden{};
};
// That of the last client that followed the chain there.
Discretion discretion_in(const std::filesystem::path& directory);

class State {
 public:
  // Makes the directory if need be. Throws InputError if it is in use or cannot be understood.
  State(const std::filesystem::path& directory, const wire::Roster& roster);

  // As they were when it was opened.
  const std::shared_ptr<const ledger::HeaderTree>& headers() const { return headers_; }
  const client::Memory& memory() const { return memory_; }

  // The block that has the work of the record's floor, if the log did not know of it.
  const std::optional<ledger::Hash>& unlogged_tip() const { return unlogged_tip_; }

  // The roster that it was opened with, or a later edition of it that was kept here.
  const wire::RosterPtr& roster() const { return roster_; }

  void note(const Discretion& discretion) const;

  // For a TipGuard.
  WorkFloor& floor() { return floor_; }

  // These three take effect with the next flush() that succeeds.
  void keep(wire::RosterPtr roster) { unkept_ = std::move(roster); }
  // What a client began to owe. It reaches the disk ahead of the log, and so of any tip.
  void begin_record(const client::Memory& memory) { first_record_ = memory; }
  HeaderLog& log() { return log_; }
  // As log().set_tip(), for a tip that is told even if flush() fails. The next start knows its
  // work.
  void set_tip(const ledger::Entry& tip);
  void flush();
  // Flushes, and writes `memory` if it changed. The tip is the log's business. If its record has
  // not begun, the stored one stays.
  void save(const client::Memory& memory);

 private:
  void write_memory(client::Memory memory);

  std::filesystem::path memory_path_;
  Descriptor lock_;
  wire::RosterPtr roster_;
  wire::RosterPtr unkept_;
  std::optional<client::Memory> first_record_;
  Bytes saved_;  // Empty if the file's content is in doubt.
  std::optional<std::vector<client::Memory::Neighbour>> saved_neighbours_;
  HeaderLog log_;
  std::shared_ptr<const ledger::HeaderTree> headers_;
  client::Memory memory_;
  client::Deliveries last_record_;
  WorkFloor floor_;
  std::optional<ledger::Hash> unlogged_tip_;
  ledger::Work tip_work_;
  ledger::Hash tip_hash_;
};

}  // namespace tessera::runner
