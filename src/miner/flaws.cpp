#include "miner/flaws.h"

namespace tessera::miner {
namespace {

// In the order of the enumeration.
constexpr auto kNames = std::to_array<std::string_view>({"none",
                                                         "no-work",
                                                         "bad-version",
                                                         "bad-bits",
                                                         "too-old",
                                                         "wrong-body",
                                                         "wrong-commitment",
                                                         "uncommitted-witness",
                                                         "too-large",
                                                         "too-heavy",
                                                         "no-coinbase",
                                                         "second-coinbase",
                                                         "bad-coinbase-size",
                                                         "bad-coinbase-height",
                                                         "no-outputs",
                                                         "bad-amount",
                                                         "not-final",
                                                         "too-many-sigops",
                                                         "missing-input",
                                                         "double-spend",
                                                         "immature-spend",
                                                         "sequence-locked",
                                                         "unsupported-spend",
                                                         "overspend",
                                                         "overpay",
                                                         "wrong-key",
                                                         "bad-signature"});
static_assert(kNames.size() == static_cast<size_t>(Flaw::bad_signature) + 1);

constexpr uint8_t kOpCheckMultisig = 0xae;
// Each costs 80 of a block's 80,000.
constexpr size_t kTooManyMultisigs = 1001;

// Changes a valid payment. Returns false for the flaws that lie elsewhere.
bool spoil_payment(Draft& draft, Flaw flaw, const OwnCoin& parents_reward) {
  OwnCoin& coin = draft.inputs[0];
  switch (flaw) {
    case Flaw::no_outputs:
      draft.outputs.clear();
      return true;
    case Flaw::bad_amount:
      draft.outputs[0].value = -1;
      return true;
    case Flaw::not_final:
      draft.lock_time = UINT32_MAX;
      draft.sequence = UINT32_MAX - 1;
      return true;
    case Flaw::missing_input:
      coin.at.txid.bytes[0] ^= 1;
      return true;
    case Flaw::immature_spend:
      coin = parents_reward;
      draft.outputs[0].value = coin.value;
      return true;
    case Flaw::unsupported_spend:
      draft.input_script = {0};
      return true;
    case Flaw::overspend:
      ++draft.outputs[0].value;
      return true;
    case Flaw::wrong_key:
      coin.key = (coin.key + 1) % kKeys;
      return true;
    // The signature is then a true one, of another amount.
    case Flaw::bad_signature:
      ++coin.value;
      return true;
    default:
      return false;
  }
}

}  // namespace

std::string_view to_string(Flaw flaw) { return kNames.at(static_cast<size_t>(flaw)); }

std::optional<Flaw> flaw_named(std::string_view name) {
  const auto found = std::ranges::find(kNames, name);
  if (found == kNames.end()) return std::nullopt;
  return static_cast<Flaw>(found - kNames.begin());
}

std::vector<Flaw> all_flaws(const ledger::ChainParams& params) {
  std::vector<Flaw> flaws;
  for (size_t index = 1; index < kNames.size(); ++index) flaws.push_back(static_cast<Flaw>(index));
  if (params.max_block_weight == 0) std::erase(flaws, Flaw::too_heavy);
  if (params.maturity < 2) std::erase(flaws, Flaw::immature_spend);
  return flaws;
}

std::vector<Bytes> flawed_transactions(Flaw flaw, Wallet& wallet, const OwnCoin& parents_reward) {
  if (flaw == Flaw::none) return {};
  Draft draft = wallet.give_away();
  if (flaw == Flaw::second_coinbase) {
    draft.inputs[0].at = ledger::kNoOutPoint;
    draft.input_script = {0, 0};
    return {ledger::encode(draft.fields())};
  }
  if (flaw == Flaw::double_spend) {
    Draft again = draft;
    again.outputs.push_back({0, {kOpReturn}});
    return {draft.sign(), again.sign()};
  }
  if (flaw == Flaw::sequence_locked) {
    // It must wait one block for a coin that this block makes.
    Draft hasty = draft;
    hasty.inputs[0].at = {draft.txid(), 0};
    hasty.sequence = 1;
    return {draft.sign(), hasty.sign()};
  }
  if (!spoil_payment(draft, flaw, parents_reward)) return {};
  return {draft.sign()};
}

void spoil(BlockParts& parts, Flaw flaw, const ledger::ChainParams& params, uint32_t median_time) {
  Draft& coinbase = parts.coinbase;
  switch (flaw) {
    case Flaw::bad_version:
      parts.header.version = params.min_version - 1;
      break;
    case Flaw::bad_bits:
      --parts.header.bits;
      break;
    case Flaw::too_old:
      parts.header.time = median_time;
      break;
    case Flaw::too_large:
      parts.bytes = params.max_block_bytes + 1;
      break;
    // Padding weighs four a byte.
    case Flaw::too_heavy:
      coinbase.outputs.push_back({0, Bytes(params.max_block_weight / 4)});
      coinbase.outputs.back().script[0] = kOpReturn;
      break;
    case Flaw::no_coinbase:
      coinbase.inputs[0].at.index = 0;
      break;
    case Flaw::bad_coinbase_size:
      coinbase.input_script.resize(101);
      break;
    case Flaw::bad_coinbase_height:
      coinbase.input_script.insert(coinbase.input_script.begin(), 0);
      break;
    case Flaw::too_many_sigops:
      coinbase.outputs.push_back({0, Bytes(kTooManyMultisigs, kOpCheckMultisig)});
      break;
    case Flaw::overpay:
      ++coinbase.outputs[0].value;
      break;
    default:
      break;
  }
}

}  // namespace tessera::miner
