// Answers clients' and peers' questions about headers, checkpoints and blocks.
//
// Answers to clients are charged to the asker's share, and all together have a fixed rate. A
// question that would exceed it is dropped: first those about old headers, which also wait for an
// idle port, and next those of clients that are not in good standing. So is one whose answer would
// only queue in its front's feed. Peers are always answered.
//
// A client takes a denial for word that the block is gone (transfer/tracking/hearing.h). So a relay
// that is not advertising denies it nothing, and a damaged block of the chain is denied only once
// the peers have had kSilenceLimit to mend it.
#pragma once

#include "slowpath/clients/fronts.h"
#include "slowpath/intake/inventory.h"
#include "slowpath/mesh/older_chain.h"
#include "transfer/roster_exchange.h"
#include "transfer/serve/pacer.h"
#include "transfer/tracking/header_pages.h"

namespace tessera::slowpath {

class HeaderService {
 public:
  // Charges a client's share, and says whether it is in good standing.
  using Charge = std::function<bool(const wire::Channel&, uint64_t datagrams, Instant now)>;

  HeaderService(const Inventory& inventory, OlderChain& older, const transfer::Pacer& port,
                const Fronts& fronts, double datagrams_per_s, Charge charge,
                std::function<bool()> advertising);

  void answer(wire::Channel& channel, const wire::GetHeaders& request, Instant now);
  void answer(wire::Channel& channel, const wire::GetChain& request, Instant now);
  void answer(wire::Channel& channel, const wire::Describe& request, Instant now);
  void answer(wire::Channel& channel, const wire::Certificate& certificate,
              const wire::AskCheckpoint& ask, Instant now);
  void answer(wire::Channel& channel, const wire::Roster& roster, const wire::AskRoster& ask,
              Instant now);

  // `from`: the lowest height that the question is about.
  bool admits(const wire::Channel& channel, ledger::Height from, Instant now) const;
  void account(const wire::Channel& channel, uint32_t datagrams, Instant now);

 private:
  bool is_being_mended(const ledger::Hash& block, Instant now);

  const Inventory& inventory_;
  OlderChain& older_;
  const transfer::Pacer& port_;
  const Fronts& fronts_;
  Charge charge_;
  std::function<bool()> advertising_;
  transfer::Pacer budget_;
  std::map<ledger::Hash, Instant> damaged_;  // with the time of the first question
};

}  // namespace tessera::slowpath
