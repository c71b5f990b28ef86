// The rules for a block's transactions, apart from signatures (see signature.h).
//
// They are a subset of Bitcoin's with all its soft forks active: with the regtest preset, a block
// that passes here is valid there. Only P2WPKH outputs can be spent.
#pragma once

#include "ledger/block.h"
#include "ledger/coin.h"

namespace tessera::ledger {

enum class Violation : uint8_t {
  none,
  too_large,
  too_heavy,
  no_coinbase,
  second_coinbase,
  bad_coinbase_size,
  bad_coinbase_height,
  no_outputs,
  bad_amount,
  not_final,
  too_many_sigops,
  missing_input,
  double_spend,
  immature_spend,
  sequence_locked,
  overspend,
  overpay,
  unsupported_spend,
  wrong_key,
  bad_signature,
};
std::string_view to_string(Violation violation);

Violation check_size(const Block& block, const ChainParams& params);

// The rules for one transaction that hold wherever it stands. `spent` has a coin for each input.
Violation check_amounts(const TxFields& tx, std::span<const Coin> spent);
// Of one whose amounts are right.
Amount fee_of(const TxFields& tx, std::span<const Coin> spent);

// A block's limit. A P2WPKH spend costs 1. Other opcodes cost 4 for each signature that they check.
inline constexpr uint64_t kMaxSigopCost = 80'000;
// The most that a transaction of any kind can cost, whatever coins it spends (BIP16, BIP141).
uint64_t most_sigop_cost(const TxFields& tx);
// Whether its lock time has passed (BIP113).
bool is_final(const TxFields& tx, BlockContext context);
// How many blocks before the spend this input's coin must be (BIP68). For a lock by time that is 1,
// which is needed and may not be enough.
Height least_age(const TxFields& tx, const TxInput& input);

struct CheckedBlock {
  Violation violation = Violation::none;
  CoinChange change;
  // Transaction i spends change.spent[first_spent[i]] up to [first_spent[i + 1]].
  std::vector<uint32_t> first_spent;

  std::span<const Coin> spent_by(size_t tx) const {
    return std::span(change.spent).subspan(first_spent[tx], first_spent[tx + 1] - first_spent[tx]);
  }
};
// Everything but size and signatures. `coins` has those of earlier_inputs() that exist after the
// block's parent.
CheckedBlock check_spending(const Block& block, BlockContext context, const ChainParams& params,
                            const CoinSet& coins);

// What a coinbase's script must start with (BIP34).
Bytes height_script(Height height);

}  // namespace tessera::ledger
