// Checks signatures on all given threads: a block's at once, loose transactions' in between.
#pragma once

#include <atomic>

#include "ledger/rules.h"
#include "store/coin_state.h"
#include "store/signature_cache.h"
#include "store/workers.h"

namespace tessera::store {

class SignatureChecker {
 public:
  SignatureChecker(Workers& workers, std::shared_ptr<SignatureCache> cache);

  // While one exists, precheck() starts no further signature.
  class Priority {
   public:
    explicit Priority(SignatureChecker& checker) : urgent_(checker.urgent_) { urgent_ = true; }
    ~Priority() {
      urgent_ = false;
      urgent_.notify_all();
    }

   private:
    std::atomic<bool>& urgent_;
  };

  // Stops at the first fault that any thread finds.
  ledger::Violation check(const ledger::Block& block, const ledger::CheckedBlock& checked);
  // Any thread; calls run one after the other.
  std::vector<Precheck> precheck(std::span<const ledger::TxPtr> transactions,
                                 const CoinState& coins);

 private:
  std::optional<ledger::Violation> verify(ByteView tx, const ledger::Hash& wtxid,
                                          std::span<const ledger::Coin> spent,
                                          const std::atomic<bool>& stop);
  std::optional<Precheck> gather_inputs(const ledger::Transaction& tx, const CoinState& coins,
                                        std::vector<ledger::Coin>& spent);

  // The outputs of 14 blocks' worth of loose transactions, in at most 18 MB.
  static constexpr size_t kLooseCoins = 100'000;

  Workers& workers_;
  std::shared_ptr<SignatureCache> cache_;
  std::atomic<bool> urgent_ = false;
  std::mutex precheck_mutex_;
  RecentSet<ledger::CoinSet> loose_coins_{kLooseCoins};
};

}  // namespace tessera::store
