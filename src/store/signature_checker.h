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

  // While one exists, precheck() starts no further batch of signatures.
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
  struct Job;
  struct Input {
    Job* job;
    size_t index;
  };
  // Notes each verdict in its job, and returns whether all were right.
  static bool verify_batch(std::span<const Input> inputs);
  // Deals the jobs' inputs to the threads in batches, and remembers the jobs that end up right.
  void verify(std::deque<Job>& jobs, const std::function<void(std::span<const Input>)>& take_batch);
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
