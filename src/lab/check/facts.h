// A history, arranged by block, relay and client.
#pragma once

#include <unordered_map>

#include "check/history.h"
#include "scenario/chains.h"

namespace tessera::check {

using scenario::kForever;
using scenario::Span;
using scenario::Spans;

// A block that a pool submitted. A time of kForever means never.
struct BlockFacts {
  const Record* submit = nullptr;
  size_t number = 0;             // For people: in order of submission.
  std::optional<size_t> parent;  // Nothing: its parent is older than the run.
  uint32_t height = 0;
  std::vector<std::vector<Duration>> given;  // By relay: every time.
  std::vector<std::vector<Duration>> held;
  std::vector<Duration> have;  // By client: the first time.
  Duration saved = kForever;
  Duration announced = kForever;
  scenario::RelaySet stored = 0;
};

struct ClientFacts {
  std::vector<const Record*> tips;
  Spans stale;
  Spans fresh;
  Duration admitted = kForever;  // The first sign that a relay serves it.
  bool process = false;

  // When its tip first had this much work.
  Duration reached(const ledger::Work& work) const;
};

struct Facts {
  // The history must be in order of time, and outlive this. Throws InputError if it names a relay
  // or a client that the scenario lacks.
  Facts(const scenario::Scenario& scenario, const History& history);

  // Null unless it was submitted.
  const BlockFacts* find(const ledger::Hash& hash) const;
  // The true work of a valid block, submitted or older than the run. Nothing for any other hash.
  std::optional<ledger::Work> valid_work(const ledger::Hash& hash) const;
  // Such as "block 3 (00000a1b)".
  std::string name(const ledger::Hash& hash) const;

  std::vector<BlockFacts> blocks;  // By height, so parents come first; then by time.
  std::vector<ClientFacts> clients;
  std::vector<scenario::KnownServers> known;           // By client.
  std::vector<std::vector<const Record*>> statements;  // By relay: `announce` and `sign`.
  std::unordered_map<ledger::Hash, const Record*> prefix;
  ledger::Work prefix_work;
  std::optional<int64_t> start_ms;
  uint64_t egress_bytes = 0;
  uint64_t neighbour_bytes = 0;
  std::map<std::string, Duration> lags;  // The worst, by part of the lab.
  scenario::RelaySet inspected = 0;      // The relays whose disks were read after the run.

 private:
  void index_blocks(const scenario::Scenario& scenario, const History& history);
  void note(const Record& record);
  void note_neighbours(const Record& record);

  std::unordered_map<ledger::Hash, size_t> index_;
  std::unordered_map<std::string, uint32_t> server_at_;  // By serving port.
};

}  // namespace tessera::check
