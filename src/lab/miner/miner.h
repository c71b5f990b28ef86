// Makes real blocks from a seed, for rehearsals, simulations and tests. Its keys are public.
//
// The same seed and the same calls give the same bytes, whatever the number of threads. Each big
// block makes as many coins as it spends, so one short prefix funds any number of them. The miner
// keeps 48 bytes for each coin made (0.3 MB for a 1.5 MB block) and does not keep the blocks.
#pragma once

#include <variant>

#include "ledger/header_tree.h"
#include "ledger/rules.h"
#include "miner/wallet.h"

namespace tessera::miner {

// The one rule that a block breaks, by the ledger's name for it. All but no_work carry real proof
// of work. too_heavy needs a chain with a weight limit.
struct Flaw {
  using enum ledger::Violation;
  using ledger::BodyFault::uncommitted_witness;
  using ledger::HeaderVerdict::bad_bits, ledger::HeaderVerdict::bad_version;
  using ledger::HeaderVerdict::no_work, ledger::HeaderVerdict::too_old;
  static constexpr auto wrong_body = ledger::BodyFault::wrong_merkle_root;
  static constexpr auto wrong_commitment = ledger::BodyFault::wrong_witness_commitment;

  using Rule = std::variant<ledger::Violation, ledger::HeaderVerdict, ledger::BodyFault>;

  constexpr Flaw() = default;
  constexpr Flaw(std::convertible_to<Rule> auto broken) : rule(broken) {}  // NOLINT(*-explicit-*)
  auto operator<=>(const Flaw&) const = default;

  // What the ledger says of such a block.
  std::string_view reason() const;

  Rule rule;
};
// Names have hyphens: "no-work", "wrong-body", "bad-signature", "double-spend", "overpay", ...
std::string_view to_string(Flaw flaw);
std::optional<Flaw> flaw_named(std::string_view name);
// Every flaw that a block of this chain can have, without `none`.
std::vector<Flaw> all_flaws(const ledger::ChainParams& params);

struct Options {
  uint64_t seed = 0;
  // The size of the largest block planned. It sizes the prefix; a larger block still works, with
  // more of its transactions spending each other. A few thousand makes a very cheap miner.
  size_t block_bytes = 1'500'000;
  // Likewise, for all calls of spare_transactions() together.
  size_t spare_bytes = 0;
  // The time of the prefix's first block; each further one is a second later. 0: after genesis.
  uint32_t start_time = 0;
  // bcoin's regtest allows witnesses only after 432 blocks.
  ledger::Height min_prefix_blocks = 0;
  // Further coins that the prefix makes, and nothing spends.
  size_t idle_coins = 0;
  // All but priced transactions pay one rate, since the miner does not choose by fee. A node's
  // mempool needs 1, which the small coins of a prefix for large blocks cannot pay for long.
  uint32_t bytes_per_unit_of_fee = 32;
  // For signing, the caller's included. 0: no thread is started.
  unsigned threads = 0;
};

// The header, the count, and a coinbase with its commitment.
inline constexpr size_t kEmptyBlockBytes = 270;

struct Priced {
  ledger::TxPtr transaction;
  ledger::Amount fee = 0;
};

struct BlockSpec {
  // Any block of this miner's, flawed ones too, from the prefix's last on. Default: tip().
  std::optional<ledger::Hash> parent;
  // The block has exactly this size, unless its coinbase or its
  // flaw needs more. 0 is an empty block; about 1,000 holds one to three transactions.
  size_t bytes = 0;
  // Seconds since 1970, raised if the rules demand it. Default: a second after the parent.
  uint32_t time = 0;
  Flaw flaw = Flaw::none;
  // Transactions of about 100 KB, instead of 375 bytes on average.
  bool huge_transactions = false;
  // Siblings share their transactions, as in a real race, unless they differ in this.
  uint64_t variant = 0;
  // So many of its bytes are transactions that no other block holds or conflicts with. They count
  // against Options::spare_bytes.
  size_t own_bytes = 0;
  // It holds these besides, whatever its size.
  std::vector<Priced> given;
  // Its size is all padding, which takes no time to sign or to check.
  bool padded = false;
};

struct Mined {
  ledger::Header header;
  ledger::Hash hash;
  ledger::Height height = 0;
  ledger::Work work;  // Cumulative, as claimed.
  bool valid = true;  // Neither it nor an ancestor has a flaw.
  Bytes bytes;
  ledger::BlockPtr block;  // Null if parse_block refuses the bytes.
};

class Miner {
 public:
  using Options = miner::Options;

  explicit Miner(const ledger::ChainParams& params, const Options& options = {});
  Miner(Miner&&) noexcept;
  Miner& operator=(Miner&&) noexcept;
  ~Miner();

  // The blocks from height 1 that make the first coins and let them mature. No witnesses.
  const std::vector<ledger::BlockPtr>& prefix() const;
  // The valid block with most work; among equals, the first made.
  ledger::Hash tip() const;

  // Never gives the same block twice. Throws InputError if the chain's limits forbid the size.
  Mined mine(const BlockSpec& spec = {});

  // About `bytes` of new transactions, parents first, that are valid after the prefix on every
  // branch, and that no block will hold or conflict with.
  std::vector<ledger::TxPtr> spare_transactions(size_t bytes);
  // Up to `bytes` of such transactions for BlockSpec::given. They spend nothing of another call's.
  std::vector<Priced> priced_transactions(size_t bytes, FeeRates rates);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// The block's transactions without its coinbase, as they would be sent ahead.
std::vector<ledger::TxPtr> loose_transactions(const ledger::Block& block);

enum class Mutation : uint8_t { altered_witness, stripped_witness, repeated_transactions };
// Other bytes with the same header and merkle root. Nothing if the block has no witness to strip,
// or if its number of transactions is a power of two and so none can be repeated.
std::optional<Bytes> mutate(const ledger::Block& block, Mutation mutation);

// Changes the nonce until the header has the work that it claims.
void solve(ledger::Header& header);

}  // namespace tessera::miner
