#include "bridge/gain_log.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <map>

#include "base/error.h"
#include "rpc/json.h"

namespace tessera::bridge {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr std::string_view kFolder = "gains";
constexpr std::array kAmounts{std::pair{"reward", &Gain::reward},
                              std::pair{"instant_fees", &Gain::instant_fees},
                              std::pair{"nodes_fees", &Gain::nodes_fees}};

// They sort by day.
std::string file_name(WallTime time) {
  return fmt::format("{:%F}.jsonl", fmt::gmtime(time.time_since_epoch() / 1s));
}

std::string to_line(const Gain& gain) {
  json line{{"hash", gain.block.hex()}, {"time_ms", gain.time.time_since_epoch() / 1ms}};
  if (gain.height) line.update({{"height", *gain.height}, {"interval_s", gain.interval_s}});
  if (gain.bridge_first) line["first"] = *gain.bridge_first ? "bridge" : "other_peer";
  if (gain.peer_lead) line["peer_lead_us"] = *gain.peer_lead / 1us;
  if (gain.instant) line["instant_us"] = *gain.instant / 1us;
  if (gain.kept) line["kept_us"] = *gain.kept / 1us;
  for (const auto& [key, field] : kAmounts) {
    if (const std::optional<ledger::Amount>& amount = gain.*field) line[key] = *amount;
  }
  return line.dump() + "\n";
}

void merge_line(std::string_view text, std::map<ledger::Hash, Gain>& gains) {
  const json line = rpc::parse_json(text).value_or(nullptr);
  const auto number = [&](const char* key) {
    const bool has_it = line.contains(key) && line[key].is_number_integer();
    return has_it ? std::optional(line[key].get<int64_t>()) : std::nullopt;
  };
  const auto duration = [](int64_t us) -> Duration {
    return std::clamp<int64_t>(us, -GainLog::kKept / 1us, GainLog::kKept / 1us) * 1us;
  };
  const std::optional<int64_t> time_ms = number("time_ms");
  if (!time_ms || !line.contains("hash") || !line["hash"].is_string()) return;
  const auto block = ledger::Hash::from_hex(line["hash"].get<std::string_view>());
  if (!block) return;
  Gain& gain = gains.try_emplace(*block, Gain{*block, WallTime(*time_ms * 1ms)}).first->second;
  if (const auto height = number("height")) gain.height = *height;
  if (const auto interval_s = number("interval_s"))
    gain.interval_s = static_cast<uint32_t>(*interval_s);
  // A later run may meet the block again, and finds that the node has it.
  if (line.contains("first") && !gain.bridge_first) gain.bridge_first = line["first"] == "bridge";
  if (const auto us = number("peer_lead_us")) gain.peer_lead = duration(*us);
  if (const auto us = number("instant_us")) gain.instant = duration(*us);
  if (const auto us = number("kept_us")) gain.kept = duration(*us);
  for (const auto& [key, field] : kAmounts) {
    if (const auto amount = number(key))
      gain.*field = std::clamp<int64_t>(*amount, 0, ledger::kMaxMoney);
  }
}

void merge_file(const fs::path& path, std::map<ledger::Hash, Gain>& gains) {
  std::ifstream file(path);
  if (!file) throw_errno("cannot read " + path.string());
  for (std::string line; std::getline(file, line);) merge_line(line, gains);
}

}  // namespace

GainLog::GainLog(const fs::path& state) : folder_(state / kFolder) {
  if (!state.empty()) writer_.emplace([] {});
}

void GainLog::add(const Gain& gain) {
  if (writer_ && waiting_.has_room())
    writer_->post([this, gain, share = waiting_.take(1)] { write(gain); });
}

void GainLog::write(const Gain& gain) try {
  const fs::path path = folder_ / file_name(gain.time);
  std::string line = to_line(gain);
  if (std::exchange(sound_, {}) != path) {
    create_directories(folder_);
    if (exists(path)) line.insert(0, "\n");  // Its last line may be torn.
  }
  if (!(std::ofstream(path, std::ios::app) << line << std::flush))
    throw_errno("cannot write " + path.string());
  sound_ = path;
  failing_ = false;
  if (gain.height && std::exchange(swept_, path) != path) delete_old(gain);
} catch (const std::system_error& error) {
  if (!std::exchange(failing_, true)) spdlog::warn("the report will lack blocks: {}", error.what());
}

void GainLog::delete_old(const Gain& newest) const {
  const auto is_old = [&](const auto& each) {
    const int64_t depth = int64_t{newest.height.value_or(0)} - each.second.height.value_or(0);
    return depth * newest.interval_s * 1s > kKept;
  };
  for (const fs::path& path : fs::directory_iterator(folder_)) {
    if (path.filename() >= file_name(newest.time - kKept)) continue;
    std::map<ledger::Hash, Gain> gains;
    merge_file(path, gains);
    if (std::ranges::all_of(gains, is_old)) remove(path);
  }
}

std::vector<Gain> GainLog::read(const fs::path& state, WallTime since) {
  if (!is_directory(state)) throw InputError("there is no state directory {}", state.string());
  std::vector<fs::path> files;
  if (exists(state / kFolder)) files.assign(fs::directory_iterator(state / kFolder), {});
  std::ranges::sort(files);
  std::map<ledger::Hash, Gain> by_block;
  for (const fs::path& path : files) {
    if (path.filename() >= file_name(since)) merge_file(path, by_block);
  }
  std::vector<Gain> gains;
  for (const auto& [block, gain] : by_block) {
    if (gain.height && gain.time >= since) gains.push_back(gain);
  }
  std::ranges::sort(gains, {}, [](const Gain& gain) { return std::pair(gain.time, gain.height); });
  return gains;
}

}  // namespace tessera::bridge
