#include "bridge/tip_answers.h"

namespace tessera::bridge {

using nlohmann::json;

std::optional<json> move_to_tip(json answer, const NewTip& tip, const ledger::Entry& parent) {
  if (!answer.contains("blocks") || !answer["blocks"].is_number_unsigned()) return std::nullopt;
  const ledger::Entry* then = ledger::HeaderTree::ancestor(
      &parent, std::min(answer["blocks"].get<ledger::Height>(), parent.height));
  if (then == nullptr || then->header.bits != tip.header.bits || tip.next_bits != tip.header.bits)
    return std::nullopt;
  const json news{
      {"blocks", tip.height},        {"headers", tip.height},   {"bestblockhash", tip.hash.hex()},
      {"chainwork", tip.work.hex()}, {"time", tip.header.time}, {"mediantime", tip.median_time}};
  for (const auto& field : news.items()) {
    if (answer.contains(field.key())) answer[field.key()] = field.value();
  }
  if (answer.contains("next") && answer["next"].contains("height")) {
    if (answer["next"].value("bits", json()) != answer.value("bits", json())) return std::nullopt;
    answer["next"]["height"] = tip.height + 1;
  }
  return std::optional<json>(std::in_place, std::move(answer));
}

}  // namespace tessera::bridge
