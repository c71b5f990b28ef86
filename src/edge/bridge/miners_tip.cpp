#include "bridge/miners_tip.h"

namespace tessera::bridge {

MinersTip::MinersTip(const std::filesystem::path& state, bool has_named_nodes)
    : file_(state, "had-node", "that it has had a node") {
  file_.read_into(mark_);
  if (has_named_nodes) mark_ = {1};
}

std::optional<ledger::Hash> MinersTip::update(const ledger::Hash& tip, bool has_had_node) {
  if (has_had_node && mark_.empty()) file_.keep(mark_ = {1});
  if (mark_.empty() || (told_ && (tip == *told_ || tip == ledger::Hash{}))) return std::nullopt;
  return told_ = tip;
}

}  // namespace tessera::bridge
