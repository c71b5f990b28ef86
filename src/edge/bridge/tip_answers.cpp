#include "bridge/tip_answers.h"

namespace tessera::bridge {

using nlohmann::json;

std::optional<json> move_to_tip(json answer, const NewTip& tip, const ledger::Entry& parent,
                                const ledger::ChainParams& chain) {
  const auto says = [&](const char* key, const json& value) {
    return answer.value(key, value) == value;
  };
  if (!answer.contains("blocks") || !says("blocks", parent.height) ||
      !says("bestblockhash", parent.hash.hex()) || !says("initialblockdownload", false))
    return std::nullopt;
  if (parent.header.bits != tip.header.bits || tip.next_bits != tip.header.bits)
    return std::nullopt;
  if ((answer.contains("softforks") || answer.contains("bip9_softforks")) &&
      crosses_period(parent.height, tip.height + 1, chain))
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
