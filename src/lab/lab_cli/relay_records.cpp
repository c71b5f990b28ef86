#include "lab_cli/relay_records.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "store/chain.h"

namespace tessera::lab {

using Kind = check::Record::Kind;

void read_trace(const settings::RelayConfig& relay, Instant first_block, check::History& history) {
  static const std::map<std::string, Kind> kinds{
      {"given", Kind::given}, {"held", Kind::held}, {"signed", Kind::sign}};
  std::ifstream trace(relay.lab.trace);
  if (!trace)
    throw InputError("{}: cannot read the file that [lab] trace names", relay.file.string());
  for (std::string line; std::getline(trace, line);) {
    // A power cut may tear a line.
    const auto object = nlohmann::json::parse(line, nullptr, false);
    if (!object.is_object()) continue;
    const auto kind = kinds.find(object.at("event"));
    if (kind == kinds.end()) continue;
    history.push_back(
        {.kind = kind->second,
         .who = relay.id,
         .at = Instant(object.at("t_us").get<int64_t>() * 1us) - first_block,
         .block = ledger::Hash::from_hex(object.at("block").get<std::string>()).value(),
         .work = ledger::Work::from_hex(object.value("work", "0")).value(),
         .seq = object.value("seq", uint64_t{0})});
  }
}

void inspect_disk(const settings::RelayConfig& relay, Duration end, check::History& history) {
  const std::unique_ptr<store::Disk> disk = store::open_directory(relay.data_dir);
  const store::Chain chain(*disk, relay.roster->chain);
  const size_t traced = std::ranges::count(history, Kind::held, &check::Record::kind);
  history.push_back({.kind = Kind::inspected, .who = relay.id, .at = end});
  for (const store::HeldBlock& held : chain.held(std::max(kRecordedBlocks, traced))) {
    const ledger::Hash hash = held.header.hash();
    if (!chain.load(hash)) continue;
    history.push_back({.kind = Kind::stored, .who = relay.id, .at = end, .block = hash});
  }
}

}  // namespace tessera::lab
