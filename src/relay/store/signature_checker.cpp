#include "store/signature_checker.h"

#include "ledger/signature.h"

namespace tessera::store {

using ledger::Coin;
using ledger::Violation;

SignatureChecker::SignatureChecker(Workers& workers, Workers& background,
                                   std::shared_ptr<SignatureCache> cache)
    : workers_(workers),
      background_(background),
      cache_(cache ? std::move(cache) : std::make_shared<SignatureCache>()) {}

// Nothing if it was stopped before it knew.
std::optional<Violation> SignatureChecker::verify(Workers& workers, ByteView tx,
                                                  const ledger::Hash& wtxid,
                                                  std::span<const Coin> spent,
                                                  const std::atomic<bool>& stop) {
  if (stop) return std::nullopt;
  if (cache_->contains(wtxid)) return Violation::none;  // A block and a precheck may share it.
  if (cache_->borrow(wtxid)) return Violation::none;
  const ledger::TxSignatures signatures(ledger::fields_of(tx));
  std::atomic<Violation> fault = Violation::none;
  std::atomic<size_t> passed = 0;
  workers.for_each(spent.size(), [&](size_t input) {
    if (stop || fault != Violation::none) return;
    const Violation violation = signatures.verify(input, spent[input]);
    if (violation == Violation::none) {
      ++passed;
    } else {
      fault = violation;
    }
  });
  if (fault != Violation::none) return fault;
  if (passed != spent.size()) return std::nullopt;
  cache_->add(wtxid);
  return Violation::none;
}

std::vector<size_t> SignatureChecker::unseen(const ledger::Block& block) const {
  return cache_->unseen(block);
}

std::optional<Violation> SignatureChecker::check(const ledger::Block& block,
                                                 const ledger::CheckedBlock& checked,
                                                 std::span<const size_t> unseen,
                                                 const std::stop_token& interrupt) {
  std::optional<Busy::Spell> spell;
  if (!interrupt.stop_possible()) spell.emplace(checking_);
  std::atomic<Violation> fault = Violation::none;
  std::atomic<bool> stop = false;
  const std::stop_callback on_interrupt(interrupt, [&] { stop = true; });
  workers_.for_each(unseen.size(), [&](size_t job) {
    const ledger::BlockTx& tx = block.transactions()[unseen[job]];
    const auto violation =
        verify(workers_, block.bytes(tx), tx.wtxid, checked.spent_by(unseen[job]), stop);
    if (violation.value_or(Violation::none) == Violation::none) return;
    fault = *violation;
    stop = true;
  });
  if (fault == Violation::none && stop) return std::nullopt;
  return fault;
}

// Gives the result if it does not depend on signatures.
std::optional<Precheck> SignatureChecker::gather_inputs(const ledger::Transaction& tx,
                                                        const ledger::TxFields& fields,
                                                        const ledger::CoinSet& coins,
                                                        std::vector<Coin>& spent) {
  if (fields.is_coinbase()) return Precheck::unknown_input;
  for (const ledger::TxInput& input : fields.inputs) {
    const auto coin = coins.find(input.spends);
    if (coin == coins.end()) return Precheck::unknown_input;
    spent.push_back(*coin);
  }
  if (ledger::check_amounts(fields, spent) != Violation::none) return Precheck::invalid;
  if (cache_->contains(tx.wtxid())) return Precheck::valid;
  return std::nullopt;
}

// A txid fixes its outputs, so these are safe to remember whatever becomes of the transaction. For
// the same reason a wtxid fixes the amounts and owners that are spent, and a verdict on its
// signatures holds on every branch.
std::vector<SignatureChecker::Job> SignatureChecker::prepare(
    std::span<const ledger::TxPtr> transactions, CoinState& coins) {
  std::vector<ledger::TxFields> fields;
  std::vector<Coin> loose;
  ledger::OutPointSet wanted;
  std::unique_lock lock(loose_mutex_);
  for (const ledger::TxPtr& tx : transactions) {
    if (fields.emplace_back(ledger::fields_of(tx->bytes())).is_coinbase()) continue;
    for (const ledger::TxInput& input : fields.back().inputs) {
      if (const Coin* coin = loose_coins_.find(input.spends)) {
        loose.push_back(*coin);
      } else {
        wanted.insert(input.spends);
      }
    }
    std::vector<Coin> made;
    ledger::append_coins(made, fields.back(), tx->txid(), {});
    for (const Coin& coin : made) loose_coins_.add(coin);
  }
  lock.unlock();

  ledger::CoinSet found = coins.warm(std::move(wanted));
  found.insert(loose.begin(), loose.end());
  std::vector<Job> jobs(transactions.size());
  for (size_t index = 0; index < jobs.size(); ++index) {
    Job& job = jobs[index];
    job.tx = transactions[index].get();
    job.result = gather_inputs(*job.tx, fields[index], found, job.spent);
  }
  return jobs;
}

// Jobs that are interrupted keep no result.
void SignatureChecker::work_in_a_pause(std::span<Job> jobs, const Busy& urgent) {
  urgent.wait(true);
  background_.for_each(jobs.size(), [&](size_t index) {
    Job& job = jobs[index];
    if (job.result) return;
    if (const auto violation =
            verify(background_, job.tx->bytes(), job.tx->wtxid(), job.spent, urgent)) {
      job.result = violation == Violation::none ? Precheck::valid : Precheck::invalid;
    }
  });
}

std::vector<Precheck> SignatureChecker::precheck(std::span<const ledger::TxPtr> transactions,
                                                 CoinState& coins, const Busy& urgent,
                                                 std::span<ledger::Amount> fees) {
  std::vector<Job> jobs = prepare(transactions, coins);
  std::vector<Precheck> results;
  for (const Job& job : jobs) {
    while (!job.result) work_in_a_pause(jobs, urgent);
    if (job.result == Precheck::valid && !fees.empty())
      fees[results.size()] = ledger::fee_of(ledger::fields_of(job.tx->bytes()), job.spent);
    results.push_back(*job.result);
  }
  return results;
}

void SignatureChecker::check_early(std::span<const ledger::TxPtr> transactions, CoinState& coins) {
  std::vector<Job> jobs = prepare(transactions, coins);
  work_in_a_pause(jobs, checking_);
}

}  // namespace tessera::store
