#include "client_cli/ordered/readers_risk.h"

namespace tessera::client_cli {

using Step = ConnectedChain::Step;

void ReadersRisk::meets(const std::optional<ledger::Hash>& tip, ledger::Height height) {
  tip_ = tip;
  shared_ = height;
}

std::optional<client::Risk> ReadersRisk::tell(ledger::Height most) {
  client::Risk risk = latest_.value_or(client::Risk{});
  const ledger::Height known =
      std::max(told_ ? told_->safe_height : 0, tip_.value_or(risk.tip) == risk.tip ? shared_ : 0);
  risk.safe_height = std::min({risk.safe_height, known, most});
  risk.tip = {};
  return std::exchange(told_, risk) != risk ? told_ : std::nullopt;
}

std::optional<client::Risk> ReadersRisk::before(const Step& step) {
  if (!told_ && is_new_) return std::nullopt;
  return tell(step.kind == Step::Kind::disconnect ? step.block.height - 1 : UINT32_MAX);
}

std::optional<client::Risk> ReadersRisk::after(const Step& step) {
  if (step.kind == Step::Kind::connect) meets(step.block.hash, step.block.height);
  if (step.kind == Step::Kind::disconnect) meets(step.block.parent, step.block.height - 1);
  return news();
}

}  // namespace tessera::client_cli
