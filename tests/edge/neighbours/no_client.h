// A client that is asked only what a test expects.
#pragma once

#include <gmock/gmock.h>

#include "neighbours/serving_client.h"
#include "neighbours/setup.h"

namespace tessera::neighbours {

struct NoClient : Host, transfer::Fetcher::Owner, transfer::Tracker::Owner {
  MOCK_METHOD(std::vector<RelayPath>, relay_paths, (Instant), (const, override));
  MOCK_METHOD(std::optional<Hop>, hop_toward,
              (const wire::CarriedHead&, const wire::Endpoint&, Instant), (override));
  MOCK_METHOD(wire::Ways, ways, (), (const, override));
  MOCK_METHOD(std::vector<wire::Path>, neighbour_paths, (bool), (const, override));
  MOCK_METHOD(Instant, direct_until, (), (const, override));
  MOCK_METHOD(bool, is_in_want, (Instant), (const, override));
  MOCK_METHOD(bool, upload_stalled, (Instant), (const, override));
  MOCK_METHOD(std::optional<transfer::LowestBlock>, lowest_block, (), (override));
  MOCK_METHOD(const ledger::Entry&, tip, (), (const, override));
  MOCK_METHOD(const wire::Certificate&, certificate, (), (const, override));
  MOCK_METHOD(bool, lacks, (const ledger::Entry&), (const, override));
  MOCK_METHOD(bool, is_done_with, (const ledger::Entry&), (const, override));
  MOCK_METHOD(RelaysTip, relays_tip, (), (const, override));
  MOCK_METHOD(Reach, reach, (), (const, override));
  MOCK_METHOD(void, on_forwarded, (const wire::Announcement&, Instant), (override));
  MOCK_METHOD(void, on_attested, (const wire::Attestation&, Instant, Instant), (override));
  MOCK_METHOD(void, carry, (const transfer::PreparedBlockPtr&, BranchPtr, Instant), (override));
  MOCK_METHOD(void, stop_carrying, (const ledger::Hash&), (override));
  MOCK_METHOD(bool, has_handed_on, (const ledger::Hash&), (const, override));
  MOCK_METHOD(bool, may_yet_be_taken, (const ledger::Hash&, Instant), (const, override));
  MOCK_METHOD(void, reach_back, (std::optional<ledger::Height>), (override));
  MOCK_METHOD(void, on_download_ended, (const transfer::Fetcher::Job&, Instant), (override));
  MOCK_METHOD(bool, wants, (const ledger::Entry&), (const, override));
};

// The Setup of such a client.
struct BareSetup {
  explicit BareSetup(wire::Roster its_roster)
      : roster(std::make_shared<wire::Roster>(std::move(its_roster))) {}

  const wire::RosterPtr roster;
  const std::vector<wire::Endpoint> locals{at("192.0.2.1:1000")};
  transfer::Recorder out;
  wire::Entropy entropy{wire::Seed{1}};
  transfer::Assembler assembler;
  ledger::HeaderTree tree{roster->chain};
  testing::StrictMock<NoClient> client;
  transfer::Fetcher fetcher{assembler, client, false};
  transfer::Tracker tracker{tree, fetcher, client, false};
  const Setup setup{
      roster, locals,  false,   out,   entropy, assembler, std::make_shared<transfer::Line>(),
      tree,   fetcher, tracker, client};
};

}  // namespace tessera::neighbours
