// A history, arranged by block, relay and client.
#pragma once

#include <set>
#include <unordered_map>

#include "check/conditions.h"
#include "check/history.h"
#include "scenario/chains.h"

namespace tessera::check {

// A time of kForever means never.
struct Submission {
  const Record* submit = nullptr;
  uint32_t client = 0;
  Duration saved = kForever;
  Duration unconfirmed = kForever;
  Duration withdrawn = kForever;  // or refused
};

struct BlockFacts {
  ledger::Hash hash;
  ledger::Work work;
  bool valid = true;
  uint64_t bytes = 0;
  const Record* submit = nullptr;  // The first. In a run of the lab, every block has one.
  std::vector<Submission> submissions;
  size_t number = 0;             // For people: in order of submission.
  std::optional<size_t> parent;  // Nothing: its parent is older than the run.
  uint32_t height = 0;
  std::vector<std::vector<Duration>> given;  // By relay: every time.
  std::vector<std::vector<Duration>> held;
  std::vector<std::vector<Duration>> damaged;
  std::vector<Duration> have;           // By client: the first time.
  std::vector<const Record*> arrivals;  // By client: that record, if it tells how the block came.
  Duration released = kForever;         // It was first submitted, or at a relay.
  Duration first_given = kForever;
  Duration saved = kForever;
  Duration announced = kForever;
  scenario::RelaySet stored = 0;
};

struct ClientFacts {
  std::vector<const Record*> tips;
  std::vector<const Record*> news;     // `heard` and `attested`
  std::map<size_t, Duration> headers;  // By block: when it came.
  Spans stale;
  Spans fresh;
  Duration admitted = kForever;  // The first sign that a relay serves it.
  bool process = false;

  // When its tip first had this much work.
  Duration reached(const ledger::Work& work) const;
  // Nothing stands for a block that is older than the run.
  Duration knew_header(std::optional<size_t> block) const;
};

struct Facts {
  // The history must be in order of time, and outlive this. Throws InputError if it names a relay
  // or a client beyond these. Pool 0 is client `first_pool`.
  Facts(const History& history, uint32_t relays, uint32_t client_count, uint32_t first_pool);

  // Of the relay, from `moment` on.
  Duration first_statement(uint32_t relay, Duration moment) const;
  // Null unless it was submitted or mined in the run.
  const BlockFacts* find(const ledger::Hash& hash) const;
  // The true work of a valid block, submitted or older than the run. Nothing for any other hash.
  std::optional<ledger::Work> valid_work(const ledger::Hash& hash) const;
  // Such as "block 3 (00000a1b)".
  std::string name(const ledger::Hash& hash) const;

  std::vector<BlockFacts> blocks;  // By height, so parents come first; then by time.
  std::vector<ClientFacts> clients;
  std::vector<scenario::KnownServers> known;  // By client.
  scenario::HiddenOutcomes hidden;
  // The blocks that left from a hidden address, and from which.
  std::map<ledger::Hash, std::set<uint64_t>> left_hidden;
  std::map<std::string, std::set<uint32_t>> holders;   // of deposits, by reason
  std::vector<std::vector<const Record*>> statements;  // By relay: `announce` and `sign`.
  std::vector<const Record*> stray_results;            // of no submission that was open
  std::unordered_map<ledger::Hash, const Record*> prefix;
  ledger::Work prefix_work;
  std::optional<int64_t> start_ms;
  uint64_t egress_bytes = 0;
  uint64_t neighbour_bytes = 0;
  std::map<std::string, uint64_t> sends;  // By type.
  std::map<std::string, Duration> lags;   // The worst, by part of the lab.
  scenario::RelaySet inspected = 0;       // The relays whose disks were read after the run.

 private:
  void index_blocks(const History& history);
  void note(const Record& record);
  void note_submission(const Record& submit, BlockFacts& block);
  void note_result(const Record& result, BlockFacts& block);
  void note_neighbours(const Record& record);

  uint32_t first_pool_;
  size_t released_ = 0;
  std::unordered_map<ledger::Hash, size_t> index_;
  std::unordered_map<std::string, uint32_t> server_at_;  // By serving port.
};

}  // namespace tessera::check
