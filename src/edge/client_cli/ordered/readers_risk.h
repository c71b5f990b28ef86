// What one reader of a chain in order is told of the safe height. No I/O.
//
// A safe height is of the chain of one tip, and the reader may be on another, or get there later.
// It applies the last height that it was told to whatever blocks it has. So:
//
// 1. That height rises only as far as the reader's chain is known to be that tip's.
// 2. It falls with the client's, and below each block before that is disconnected.
// 3. A reader may remember one of an earlier run or connection. So it is told one before any step.
#pragma once

#include "client/risk.h"
#include "client_cli/ordered/connected_chain.h"

namespace tessera::client_cli {

class ReadersRisk {
 public:
  // The reader's chain is that of `tip` up to this height. With no tip: it has no block of the
  // stream, which begins above that height.
  void meets(const std::optional<ledger::Hash>& tip, ledger::Height height);
  // It has had no block of any stream, so rule 3 is not for it.
  void is_new() { is_new_ = true; }
  void on_risk(const client::Risk& risk) { latest_ = risk; }

  // These three return what the reader is to be told now.
  std::optional<client::Risk> news() { return latest_ ? tell(UINT32_MAX) : std::nullopt; }
  std::optional<client::Risk> before(const ConnectedChain::Step& step);
  std::optional<client::Risk> after(const ConnectedChain::Step& step);

 private:
  std::optional<client::Risk> tell(ledger::Height most);

  std::optional<client::Risk> latest_;
  std::optional<client::Risk> told_;
  std::optional<ledger::Hash> tip_;
  ledger::Height shared_ = 0;
  bool is_new_ = false;
};

}  // namespace tessera::client_cli
