#include "bridge/template_filler.h"

namespace tessera::bridge {
namespace {

using nlohmann::json;

// BIP 141 multiplied the limits by this.
constexpr uint64_t kWitnessScale = 4;
// Two digits, and a share of the hashes and numbers that go with each transaction.
constexpr size_t kTextPerByte = 3;

}  // namespace

// A node that is below the relays' tip may be in the middle of a reorganisation, when its mempool
// has spends of transactions that are neither there nor on its chain.
void TemplateFiller::on_read(const NodeRpc& node, std::shared_ptr<const Candidates> candidates) {
  const ledger::Entry* entry = chain_.find(candidates->tip());
  if (entry != nullptr && entry->work < chain_.tip().work) return;
  const size_t most = kTextPerByte * most_.bytes;
  if (const size_t bytes = std::min(candidates->text_bytes(), most); paper_.size() < bytes)
    paper_ = std::string(std::min(2 * bytes, most), ' ');
  readings_[&node] = {std::move(candidates)};
}

size_t TemplateFiller::transactions() const {
  size_t most = 0;
  for (const auto& [node, reading] : readings_) most = std::max(most, reading.candidates->size());
  return most;
}

ledger::BlockPtr TemplateFiller::body(const ledger::Hash& block) const {
  const auto own = std::ranges::find(own_, block, &ledger::Block::hash);
  return own != own_.end() ? *own : chain_.body(block);
}

std::optional<Candidates::Places> TemplateFiller::places_at(Reading& reading,
                                                            ledger::Hash top) const {
  const Candidates& candidates = *reading.candidates;
  if (!reading.at_own_tip) {
    const ledger::BlockPtr own = body(candidates.tip());
    const ledger::Entry* entry = chain_.find(candidates.tip());
    if (!own && (entry == nullptr || entry->height > 0)) return std::nullopt;
    reading.at_own_tip = candidates.none_struck_out();
    if (own) candidates.strike_out(*own, *reading.at_own_tip);
  }
  std::vector<ledger::BlockPtr> later;
  for (; top != candidates.tip() && body(top); top = later.back()->header().parent)
    later.push_back(body(top));
  if (top != candidates.tip()) return std::nullopt;
  Candidates::Places places = *reading.at_own_tip;
  for (const ledger::BlockPtr& block : later) candidates.strike_out(*block, places);
  return places;
}

bool TemplateFiller::awaits_body(const NodeRpc& node, const NewTip& tip) {
  const auto read = readings_.find(&node);
  return read != readings_.end() && read->second.candidates->size() > 0 && !body(tip.hash) &&
         places_at(read->second, tip.header.parent);
}

Candidates::Terms TemplateFiller::terms_of(const json& fields, const NewTip& tip) const {
  // Before BIP 141 a template has a limit on size alone, and counts whole signature operations.
  const bool is_scaled = fields.contains("weightlimit") || !fields.contains("sizelimit");
  const uint64_t unit = is_scaled ? 1 : kWitnessScale;
  const auto limit = [&](const char* key, uint64_t most, uint64_t scale = 1) {
    if (fields.contains(key)) most = std::min(most, scale * fields[key].get<uint64_t>());
    return most - most / kCoinbasePart;
  };
  return {
      .context = {tip.height + 1, tip.median_time},
      .room = {limit("sizelimit", most_.bytes),
               limit("weightlimit", most_.weight != 0 ? most_.weight : kWitnessScale * most_.bytes),
               limit("sigoplimit", ledger::kMaxSigopCost, unit)},
      .with_witnesses = fields.contains("default_witness_commitment"),
      .sigop_unit = unit};
}

TemplateFiller::Filled TemplateFiller::fill(json fields, const NodeRpc& node, const NewTip& tip,
                                            std::string_view opening) {
  const auto read = readings_.find(&node);
  const auto places = read != readings_.end() ? places_at(read->second, tip.hash) : std::nullopt;
  Candidates::Filling filling{.text = std::exchange(paper_, {})};
  filling.text.assign(opening).append(R"({"transactions":[)");
  if (places)
    filling =
        read->second.candidates->fill(*places, terms_of(fields, tip), std::move(filling.text));
  fields.erase("transactions");
  fields["coinbasevalue"] = fields["coinbasevalue"].get<ledger::Amount>() + filling.fees;
  if (places && fields.contains("default_witness_commitment"))
    fields["default_witness_commitment"] = filling.commitment;
  filling.text.append("],").append(fields.dump(-1, ' ', false, json::error_handler_t::replace), 1);
  return {std::move(filling.text), filling.fees};
}

}  // namespace tessera::bridge
