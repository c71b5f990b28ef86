#include "bridge/handover.h"

#include <spdlog/spdlog.h>

namespace tessera::bridge {

void Handover::on_tip(const NewTip& tip, Instant now) {
  if (awaited_ && awaited_->tip.work >= tip.work) return;
  awaited_ = {tip, now + kTimeForNode, own_.parent == tip.header.parent && own_ != tip.header};
}

void Handover::on_refused(const ledger::Hash& block) {
  if (awaited_ && (awaited_->tip.hash == block || awaited_->tip.header.parent == block))
    awaited_.reset();
  if (lent_ && lent_->tip.hash == block) lent_->refused = true;
}

void Handover::on_template(const std::string& terms, TemplateHead head, Instant now) {
  mined_on_ = {head.parent, head.height - 1};
  if (models_.size() == kMostModels && !models_.contains(terms)) {
    models_.erase(
        std::ranges::min_element(models_, {}, [](const auto& each) { return each.second.came; }));
  }
  models_[terms] = {std::move(head), now};
}

// A tip that the relays do not know is placed by its height.
bool Handover::reaches(const NodeTip& node, const NewTip& tip) const {
  const ledger::Entry* entry = chain_.find(node.hash);
  return entry != nullptr ? entry->work >= tip.work : node.height >= tip.height;
}

std::optional<Handover::EndedLoan> Handover::review_loan(const std::vector<NodeTip>& nodes,
                                                         bool fresh, Instant now) {
  if (!lent_) return std::nullopt;
  const Awaited loan = *lent_;
  const EndedLoan ended{loan.tip.hash, now - loan.lent_at,
                        std::ranges::count(nodes, loan.tip.hash, &NodeTip::hash) > 0};
  const std::string_view fault = loan.refused        ? "a node refuses the block"
                                 : !fresh            ? "the client is not fresh"
                                 : nodes.empty()     ? "no node answers"
                                 : now >= loan.until ? "no node has the block yet"
                                                     : "";
  if (std::ranges::any_of(nodes, [&](const NodeTip& node) { return reaches(node, loan.tip); })) {
    spdlog::info("the pool had work on height {} for {} ms before a node got there",
                 loan.tip.height, ended.lasted / 1ms);
  } else if (!fault.empty()) {
    spdlog::warn("the instant template on {} is called off: {}", loan.tip.hash.hex(), fault);
    awaited_.reset();
  } else {
    return std::nullopt;
  }
  lent_.reset();
  return ended;
}

std::optional<Handover::EndedLoan> Handover::advance(const std::vector<NodeTip>& nodes, bool fresh,
                                                     Instant now) {
  const std::optional<EndedLoan> ended = review_loan(nodes, fresh, now);
  if (awaited_ && (now >= awaited_->until || nodes.empty())) awaited_.reset();
  if (!awaited_) return ended;
  const NewTip& tip = awaited_->tip;
  const auto is_there = [&](const NodeTip& node) { return reaches(node, tip); };
  awaited_->reached |= is_there(mined_on_) || std::ranges::any_of(nodes, is_there);
  // A node may be too busy to name its tip by the time that it has given a template on it.
  const bool has_parent = mined_on_.hash == tip.header.parent ||
                          std::ranges::count(nodes, tip.header.parent, &NodeTip::hash) > 0;
  awaited_->may_lend = lends_ && fresh && has_parent && !awaited_->reached && !awaited_->contested;
  return ended;
}

bool Handover::is_outdated(const ledger::Hash& tip) const {
  const ledger::Entry* entry = chain_.find(tip);
  return awaited_ && entry != nullptr && entry->work < awaited_->tip.work;
}

std::optional<nlohmann::json> Handover::lend_template(const std::string& terms, Instant now) {
  const auto model = models_.find(terms);
  if (!awaited_ || !awaited_->may_lend || model == models_.end()) return std::nullopt;
  const ledger::Entry* parent = chain_.find(awaited_->tip.header.parent);
  if (parent == nullptr) return std::nullopt;
  EmptyTemplate empty =
      empty_template(model->second.head, now - model->second.came, awaited_->tip, *parent, params_);
  if (!empty.doubt.empty()) {
    if (!std::exchange(awaited_->doubted, true))
      spdlog::info("no instant template on height {}: {}", awaited_->tip.height, empty.doubt);
    return std::nullopt;
  }
  awaited_->lent_at = std::min(awaited_->lent_at, now);
  lent_ = awaited_;
  return std::optional<nlohmann::json>(std::in_place, std::move(empty.fields));
}

// Whoever sees a new hash asks for a template next, most likely on the terms of the last.
std::optional<ledger::Hash> Handover::lend_tip(Instant now) {
  const auto last =
      std::ranges::max_element(models_, {}, [](const auto& each) { return each.second.came; });
  if (last != models_.end()) lend_template(last->first, now);
  return lent();
}

std::optional<ledger::Hash> Handover::lent() const {
  return lent_ ? std::optional(lent_->tip.hash) : std::nullopt;
}

}  // namespace tessera::bridge
