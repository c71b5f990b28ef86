#include "miner/flaws.h"

namespace tessera::miner {
namespace {

struct Named {
  Flaw flaw;
  std::string_view name;  // in scenario files
};
constexpr auto kFlaws = std::to_array<Named>({
    {Flaw::none, "none"},
    {Flaw::no_work, "no-work"},
    {Flaw::bad_version, "bad-version"},
    {Flaw::bad_bits, "bad-bits"},
    {Flaw::too_old, "too-old"},
    {Flaw::wrong_body, "wrong-body"},
    {Flaw::wrong_commitment, "wrong-commitment"},
    {Flaw::uncommitted_witness, "uncommitted-witness"},
    {Flaw::too_large, "too-large"},
    {Flaw::too_heavy, "too-heavy"},
    {Flaw::no_coinbase, "no-coinbase"},
    {Flaw::second_coinbase, "second-coinbase"},
    {Flaw::bad_coinbase_size, "bad-coinbase-size"},
    {Flaw::bad_coinbase_height, "bad-coinbase-height"},
    {Flaw::no_outputs, "no-outputs"},
    {Flaw::bad_amount, "bad-amount"},
    {Flaw::not_final, "not-final"},
    {Flaw::too_many_sigops, "too-many-sigops"},
    {Flaw::missing_input, "missing-input"},
    {Flaw::double_spend, "double-spend"},
    {Flaw::immature_spend, "immature-spend"},
    {Flaw::sequence_locked, "sequence-locked"},
    {Flaw::unsupported_spend, "unsupported-spend"},
    {Flaw::overspend, "overspend"},
    {Flaw::overpay, "overpay"},
    {Flaw::wrong_key, "wrong-key"},
    {Flaw::bad_signature, "bad-signature"},
});

constexpr uint8_t kOpCheckMultisig = 0xae;
// Each costs 80 of a block's 80,000.
constexpr size_t kTooManyMultisigs = 1001;

ledger::Violation violation_of(Flaw flaw) {
  const auto* violation = std::get_if<ledger::Violation>(&flaw.rule);
  return violation != nullptr ? *violation : Flaw::none;
}

// Changes a valid payment. Returns false for the flaws that lie elsewhere.
bool spoil_payment(Draft& draft, Flaw flaw, const OwnCoin& parents_reward) {
  OwnCoin& coin = draft.inputs[0];
  switch (violation_of(flaw)) {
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

std::string_view Flaw::reason() const {
  return std::visit([](auto broken) { return ledger::to_string(broken); }, rule);
}

std::string_view to_string(Flaw flaw) {
  const auto found = std::ranges::find(kFlaws, flaw, &Named::flaw);
  return found != kFlaws.end() ? found->name : flaw.reason();
}

std::optional<Flaw> flaw_named(std::string_view name) {
  const auto found = std::ranges::find(kFlaws, name, &Named::name);
  return found != kFlaws.end() ? std::optional(found->flaw) : std::nullopt;
}

std::vector<Flaw> all_flaws(const ledger::ChainParams& params) {
  std::vector<Flaw> flaws;
  for (const Named& named : std::span(kFlaws).subspan(1)) flaws.push_back(named.flaw);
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
  if (flaw == Flaw::bad_version) parts.header.version = params.min_version - 1;
  if (flaw == Flaw::bad_bits) --parts.header.bits;
  if (flaw == Flaw::too_old) parts.header.time = median_time;
  switch (violation_of(flaw)) {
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
