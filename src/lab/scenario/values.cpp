#include "scenario/values.h"

namespace tessera::scenario {

Duration read_seconds(const config::Value& value, double least) {
  const std::chrono::duration<double> seconds(value.between(least, kLongestSeconds));
  return std::chrono::round<std::chrono::microseconds>(seconds);
}

Range read_range(const config::Table& table, std::string_view key, double least, double most) {
  const std::optional<config::Value> value = table.find(key);
  if (!value) return {};
  const std::vector<config::Value> ends = value->list();
  if (value->is_list() && ends.size() != 2) value->fail("must be a number or a range [low, high]");
  const Range range{ends.front().between(least, most), ends.back().between(least, most)};
  if (range.low > range.high) value->fail("must have its lower end first");
  return range;
}

std::vector<uint32_t> read_relay_list(const config::Value& value, uint32_t relays) {
  std::vector<uint32_t> list;
  for (const config::Value& relay : value.list()) list.push_back(relay.between(0U, relays - 1));
  return list;
}

RelaySet read_relay_set(const config::Value& value, uint32_t relays) {
  RelaySet set = 0;
  for (const uint32_t relay : read_relay_list(value, relays)) set |= only(relay);
  if (set == 0) value.fail("must name at least one relay");
  return set;
}

RelaySet read_relays(const config::Table& table, uint32_t relays) {
  const std::optional<config::Value> value = table.find("relays");
  return value ? read_relay_set(*value, relays) : all_of(relays);
}

std::optional<size_t> read_block_bytes(const config::Table& table) {
  const std::optional<config::Value> value = table.find("bytes");
  if (!value) return std::nullopt;
  return value->between<size_t>(0, ledger::ChainParams::tessera().max_block_bytes);
}

std::vector<miner::Flaw> read_flaws(const config::Value& value, std::string_view also) {
  using miner::Flaw;
  const auto flaws = [](std::string_view kind) -> std::optional<std::vector<miner::Flaw>> {
    if (kind == "mixed")
      return {{Flaw::no_work, Flaw::wrong_body, Flaw::bad_signature, Flaw::double_spend,
               Flaw::overpay}};
    const std::optional<miner::Flaw> flaw = miner::flaw_named(kind);
    const std::vector<miner::Flaw> known = miner::all_flaws(ledger::ChainParams::tessera());
    if (!flaw || std::ranges::find(known, *flaw) == known.end()) return std::nullopt;
    return {{*flaw}};
  };
  return value.parsed(
      flaws,
      fmt::format("no-work, wrong-body, bad-signature, double-spend, overpay{} or mixed", also));
}

}  // namespace tessera::scenario
