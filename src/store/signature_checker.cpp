#include "store/signature_checker.h"

#include "ledger/signature.h"

namespace tessera::store {

using ledger::Coin;
using ledger::Violation;

SignatureChecker::SignatureChecker(Workers& workers, std::shared_ptr<SignatureCache> cache)
    : workers_(workers), cache_(cache ? std::move(cache) : std::make_shared<SignatureCache>()) {}

// One transaction whose signatures are to be checked. Several threads may share its inputs.
struct SignatureChecker::Job {
  Job(ByteView transaction, const ledger::Hash& id, std::span<const Coin> coins)
      : bytes(transaction), wtxid(id), spent(coins) {}

  const ledger::TxSignatures& signatures() {
    std::call_once(hashed_, [this] { signatures_.emplace(ledger::fields_of(bytes)); });
    return *signatures_;
  }
  bool right() const { return passed == spent.size(); }

  ByteView bytes;
  ledger::Hash wtxid;
  std::span<const Coin> spent;
  std::atomic<size_t> passed = 0;
  std::atomic<Violation> fault = Violation::none;

 private:
  std::once_flag hashed_;
  std::optional<ledger::TxSignatures> signatures_;
};

bool SignatureChecker::verify_batch(std::span<const Input> inputs) {
  std::vector<ledger::SignedDigest> batch;
  std::vector<Job*> owners;
  for (const auto& [job, input] : inputs) {
    if (job->fault != Violation::none) continue;
    const Violation violation = job->signatures().gather(input, job->spent[input], batch);
    if (violation == Violation::none) {
      owners.push_back(job);
    } else {
      job->fault = violation;
    }
  }
  const std::vector<bool> right = ledger::verify_ecdsa(batch);
  for (size_t i = 0; i < owners.size(); ++i) {
    if (right[i]) {
      ++owners[i]->passed;
    } else {
      owners[i]->fault = Violation::bad_signature;
    }
  }
  return std::ranges::count(right, true) == std::ssize(inputs);
}

void SignatureChecker::verify(std::deque<Job>& jobs,
                              const std::function<void(std::span<const Input>)>& take_batch) {
  std::vector<Input> inputs;
  for (Job& job : jobs) {
    for (size_t input = 0; input < job.spent.size(); ++input) inputs.push_back({&job, input});
  }
  constexpr size_t kBatch = ledger::kEcdsaBatch;
  workers_.for_each((inputs.size() + kBatch - 1) / kBatch, [&](size_t batch) {
    const auto rest = std::span(inputs).subspan(batch * kBatch);
    take_batch(rest.first(std::min(kBatch, rest.size())));
  });
  for (const Job& job : jobs) {
    if (job.right()) cache_->add(job.wtxid);
  }
}

Violation SignatureChecker::check(const ledger::Block& block, const ledger::CheckedBlock& checked) {
  const std::vector<ledger::BlockTx>& transactions = block.transactions();
  std::deque<Job> jobs;
  for (size_t index = 1; index < transactions.size(); ++index) {
    const ledger::BlockTx& tx = transactions[index];
    if (cache_->contains(tx.wtxid)) continue;
    jobs.emplace_back(block.bytes(tx), tx.wtxid, checked.spent_by(index));
  }
  std::atomic<bool> failed = false;
  verify(jobs, [&](std::span<const Input> batch) {
    if (!failed && !verify_batch(batch)) failed = true;
  });
  for (const Job& job : jobs) {
    if (job.fault != Violation::none) return job.fault;
  }
  assert(std::ranges::all_of(jobs, &Job::right));
  return Violation::none;
}

// Gives the result if it does not depend on signatures. A txid fixes its outputs, so these are
// safe to remember whatever becomes of the transaction.
std::optional<Precheck> SignatureChecker::gather_inputs(const ledger::Transaction& tx,
                                                        const CoinState& coins,
                                                        std::vector<Coin>& spent) {
  const ledger::TxFields fields = ledger::fields_of(tx.bytes());
  if (fields.is_coinbase()) return Precheck::unknown_input;
  std::vector<Coin> made;
  ledger::append_coins(made, fields, tx.txid(), {});
  for (const Coin& coin : made) loose_coins_.add(coin);

  for (const ledger::TxInput& input : fields.inputs) {
    const Coin* loose = loose_coins_.find(input.spends);
    const std::optional<Coin> coin = loose ? *loose : coins.find(input.spends);
    if (!coin) return Precheck::unknown_input;
    spent.push_back(*coin);
  }
  if (ledger::check_amounts(fields, spent) != Violation::none) return Precheck::invalid;
  if (cache_->contains(tx.wtxid())) return Precheck::valid;
  return std::nullopt;
}

std::vector<Precheck> SignatureChecker::precheck(std::span<const ledger::TxPtr> transactions,
                                                 const CoinState& coins) {
  const std::lock_guard lock(precheck_mutex_);
  std::vector<Precheck> results(transactions.size(), Precheck::unknown_input);
  std::vector<std::vector<Coin>> spent(transactions.size());
  std::vector<size_t> open;
  for (size_t index = 0; index < transactions.size(); ++index) {
    urgent_.wait(true);
    if (const auto result = gather_inputs(*transactions[index], coins, spent[index])) {
      results[index] = *result;
    } else {
      open.push_back(index);
    }
  }
  // A worker that waited inside a loop would be lost to the block, so jobs are dropped and redone.
  while (!open.empty()) {
    urgent_.wait(true);
    std::deque<Job> jobs;
    for (const size_t index : open) {
      jobs.emplace_back(transactions[index]->bytes(), transactions[index]->wtxid(), spent[index]);
    }
    verify(jobs, [&](std::span<const Input> batch) {
      if (!urgent_) verify_batch(batch);
    });
    for (size_t i = 0; i < jobs.size(); ++i) {
      if (jobs[i].right()) results[open[i]] = Precheck::valid;
      if (jobs[i].fault != Violation::none) results[open[i]] = Precheck::invalid;
    }
    std::erase_if(open, [&](size_t index) { return results[index] != Precheck::unknown_input; });
  }
  return results;
}

}  // namespace tessera::store
