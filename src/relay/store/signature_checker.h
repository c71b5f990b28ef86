// Checks signatures: a block's at once on `workers`, and others in between on `background`.
#pragma once

#include <atomic>

#include "base/workers.h"
#include "ledger/rules.h"
#include "store/coin_state.h"
#include "store/signature_cache.h"

namespace tessera::store {

// Says that something more urgent than a precheck is under way.
struct Busy : std::atomic<bool> {
  class Spell {
   public:
    explicit Spell(Busy& busy) : busy_(busy) { busy_.store(true); }
    ~Spell() {
      busy_.store(false);
      busy_.notify_all();
    }

   private:
    Busy& busy_;
  };
};

class SignatureChecker {
 public:
  SignatureChecker(Workers& workers, Workers& background, std::shared_ptr<SignatureCache> cache);

  // The positions of the transactions whose signatures are not known to be right.
  std::vector<size_t> unseen(const ledger::Block& block) const;
  // Checks those, up to the first fault that any thread finds. Nothing if it was interrupted; what
  // it had checked by then is remembered.
  std::optional<ledger::Violation> check(const ledger::Block& block,
                                         const ledger::CheckedBlock& checked,
                                         std::span<const size_t> unseen,
                                         const std::stop_token& interrupt);
  // Any thread. Starts no signature while `urgent` is set.
  std::vector<Precheck> precheck(std::span<const ledger::TxPtr> transactions, CoinState& coins,
                                 const Busy& urgent, std::span<ledger::Amount> fees);
  // Any thread. Waits for a check() that is under way, and leaves what remains to the next.
  void check_early(std::span<const ledger::TxPtr> transactions, CoinState& coins);

 private:
  struct Job {
    const ledger::Transaction* tx = nullptr;
    std::vector<ledger::Coin> spent;
    std::optional<Precheck> result;
  };
  std::vector<Job> prepare(std::span<const ledger::TxPtr> transactions, CoinState& coins);
  void work_in_a_pause(std::span<Job> jobs, const Busy& urgent);
  std::optional<ledger::Violation> verify(Workers& workers, ByteView tx, const ledger::Hash& wtxid,
                                          std::span<const ledger::Coin> spent,
                                          const std::atomic<bool>& stop);
  std::optional<Precheck> gather_inputs(const ledger::Transaction& tx,
                                        const ledger::TxFields& fields,
                                        const ledger::CoinSet& coins,
                                        std::vector<ledger::Coin>& spent);

  // All the coins that the largest block can make, at 31 bytes an output. That is the outputs of 18
  // typical blocks' worth of loose transactions, in at most 36 MB.
  static constexpr size_t kLooseCoins = 4'000'000 / 31;

  Workers& workers_;
  Workers& background_;
  std::shared_ptr<SignatureCache> cache_;
  Busy checking_;
  std::mutex loose_mutex_;
  RecentSet<ledger::CoinSet> loose_coins_{kLooseCoins};
};

}  // namespace tessera::store
