// What a run records, and its form as JSON lines. README.md lists the fields.
#pragma once

#include <filesystem>

#include "base/time.h"
#include "client/client.h"
#include "ledger/work.h"
#include "model/delivery_trace.h"

namespace tessera::check {

struct Record {
  enum class Kind : uint8_t {
    submit,      // block, parent, work, valid, pool, bytes
    given,       // relay, block
    saved,       // block, relays
    held,        // relay, block
    announce,    // relay, block, work, time_ms, seq: a client first sees it
    have,        // client, block; and arrival, unless it is a separate process
    tip,         // client, block, work
    status,      // client, state
    start,       // time_ms: the wall clock at time 0
    prefix,      // block, parent, work, bytes: part of the chain before the run
    process,     // client: it is a separate process
    sign,        // relay, block, work, seq: by the relay's own trace, whether or not anyone sees it
    inspected,   // relay: its disk was read after the run
    stored,      // relay, block: the block was on it
    unsaved,     // block, reason: the pool gave up, or was refused
    egress,      // bytes: of IP packets from relays to one swarm, from its start
    lag,         // lag_us, reason: how late a part of the lab was at worst
    neighbours,  // client, servers, ports: whom it knows from now on, in its own swarm and outside
    rogue,       // client: it turns bad
    neighbour_traffic,  // bytes: of IP packets from one swarm's clients to other clients
    crash,   // relay, reason: a process of it ended, and the scenario did not ask for that
    serves,  // client, ports: its serving port
    roster,  // client, seq: it has taken the signed roster of that serial
    sends,   // count, reason: by one swarm's clients, of that type, from the first block on
    hidden_neighbours,  // client, seq, servers, ports: as `neighbours`, for that hidden address
    left_hidden,        // client, seq, block: the block leaves from that hidden address
    exposed,            // client, reason: a pool gave an address away, and had no need to
    hold,               // client, reason: why its safe height stands still from now on, or "none"
    // The lab's runs have none of these. See Conditions::sees_inside.
    mined,       // block, parent, work, valid, bytes: it exists, whoever comes to offer it
    withdrawn,   // client, block: the submitter stopped, or ran out of the time that it was given
    refused,     // client, block, reason: the submitter was told that it is rejected
    rejected,    // relay, block, reason
    damaged,     // relay, block: its copy has become unreadable, and it does not know
    silent,      // relay, reason: its slow path runs and does not advertise
    heard_peer,  // relay: for the first time since it started
    served,      // host, block, reason: a relay or an honest server named it or sent some of it
    heard,     // client, block, work, relays: of an honest relay's tip; from that one if it is set
    attested,  // client, work, relays, age_us: it took an attestation that was signed so long ago
    header,    // client, block: it has the header
    unconfirmed,  // client, block: the submitter was told that it is out, and not confirmed
  };
  Kind kind = Kind::have;
  bool valid = true;  // Of a `have`: the bytes are the block's own.
  client::Status state = client::Status::stale;
  uint32_t who = 0;  // The relay, client or pool.
  Duration at{};     // Since the first block.
  ledger::Hash block;
  ledger::Hash parent;
  ledger::Work work;
  int64_t time_ms = 0;
  uint64_t seq = 0;
  uint64_t amount = 0;  // `bytes`, `count`, `lag_us` or `age_us`.
  uint64_t relays = 0;  // Bit I: relay I. Of a `submit`, if any is set: it may go to no others.
  std::optional<model::Arrival> arrival;
  std::vector<uint32_t> servers;
  std::vector<std::string> ports;
  std::string reason;
};

using History = std::vector<Record>;

// Orders the records by time, and removes the copying and delivery of the prefix, which is no part
// of the run.
void tidy(History& history);
void write_history(const std::filesystem::path& file, const History& history);
// Appends a file's records, skipping events that it does not know. Throws InputError, with the
// line, for a malformed one.
void read_history(const std::filesystem::path& file, History& history);

}  // namespace tessera::check
