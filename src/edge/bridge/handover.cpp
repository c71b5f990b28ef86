#include "bridge/handover.h"

#include <spdlog/spdlog.h>

#include "bridge/tip_answers.h"

namespace tessera::bridge {

void Handover::on_tip(const NewTip& tip, Instant now) {
  if (awaited_ && awaited_->tip.work >= tip.work) return;
  newest_ = tip;
  awaited_ = {tip, now + kTimeForNode};
}

void Handover::on_refused(const ledger::Hash& block, bool by_all) {
  if (awaited_ && (awaited_->tip.hash == block || awaited_->tip.header.parent == block)) {
    awaited_->refused = true;
    if (by_all) awaited_.reset();
  }
  if (lent_ && lent_->tip.hash == block) lent_->refused = true;
  if (!awaited_ && lent_ && !lent_->refused) awaited_ = lent_;
}

void Handover::on_template(const Caller& caller, const std::string& terms, TemplateHead head,
                           Instant now) {
  mined_on_ = {head.parent, head.height - 1};
  if (models_.size() == kMostModels && !models_.contains({caller, terms})) {
    models_.erase(
        std::ranges::min_element(models_, {}, [](const auto& each) { return each.second.came; }));
  }
  models_[{caller, terms}] = {std::move(head), now};
}

void Handover::on_info(const Caller& caller, const std::string& method, nlohmann::json answer) {
  if (infos_.size() == 2 * kMostModels && !infos_.contains({caller, method}))
    infos_.erase(infos_.begin());
  infos_[{caller, method}] = std::move(answer);
}

void Handover::on_denied(const Caller& caller) {
  const auto is_callers = [&](const auto& each) { return each.first.first == caller; };
  std::erase_if(models_, is_callers);
  std::erase_if(infos_, is_callers);
}

// A tip that the relays do not know is placed by its height.
bool Handover::reaches(const NodeTip& node, const NewTip& tip) const {
  const ledger::Entry* entry = chain_.find(node.hash);
  return entry != nullptr ? entry->work >= tip.work : node.height >= tip.height;
}

bool Handover::builds_on(const NodeTip& node, const NewTip& tip) const {
  return node.hash == tip.hash ||
         (node.height > tip.height &&
          chain_.ancestor(node.hash, node.height - tip.height) == tip.hash);
}

Handover::Step Handover::step_of(const NodeTip& node, const NewTip& tip) const {
  return reaches(node, tip)               ? Step::tip
         : node.hash == tip.header.parent ? Step::parent
                                          : Step::none;
}

std::string_view Handover::obstacle_to(const Awaited& awaited, const std::vector<NodeTip>& nodes,
                                       bool fresh) const {
  const ledger::Header& header = awaited.tip.header;
  if (!fresh) return "the client is not fresh";
  if (awaited.refused) return "a node refuses the block";
  if (awaited.tip.hash == last_lent_) return "it has been called off";
  if (std::ranges::count(own_, header.parent, &ledger::Header::parent) > 0 &&
      std::ranges::count(own_, header) == 0)
    return "the block is a rival of the pool's own";
  // A node may be too busy to name its tip by the time that it has given a template on it.
  if (mined_on_.hash != header.parent &&
      std::ranges::count(nodes, header.parent, &NodeTip::hash) == 0)
    return "the node's tip is not the block's parent";
  return "";
}

std::optional<Handover::EndedLoan> Handover::review_loan(const std::vector<NodeTip>& nodes,
                                                         bool fresh, Instant now) {
  if (!lent_) return std::nullopt;
  const Awaited loan = *lent_;
  EndedLoan ended{{loan.tip.hash, loan.tip.height}, now - loan.lent_at};
  ended.confirmed = builds_on(mined_on_, loan.tip);
  for (const NodeTip& node : nodes) {
    ended.confirmed |= builds_on(node, loan.tip);
    ended.overtaken |= node.height > loan.tip.height && chain_.find(node.hash) == nullptr;
  }
  const std::string_view fault = loan.refused        ? "a node refuses the block"
                                 : !fresh            ? "the client is not fresh"
                                 : nodes.empty()     ? "no node answers"
                                 : now >= loan.until ? "no node has the block yet"
                                                     : "";
  if (ended.confirmed || ended.overtaken) {
    spdlog::info("the pool had work on height {} for {} ms before a node got there",
                 loan.tip.height, ended.lasted / 1ms);
  } else if (std::ranges::any_of(nodes, [&](auto& node) { return reaches(node, loan.tip); })) {
    spdlog::warn("the instant template on {} is called off: a node has taken a rival",
                 loan.tip.hash.hex());
  } else if (!fault.empty()) {
    spdlog::warn("the instant template on {} is called off: {}", loan.tip.hash.hex(), fault);
    awaited_.reset();
  } else {
    return std::nullopt;
  }
  last_lent_ = loan.tip.hash;
  lent_.reset();
  return ended;
}

std::optional<Handover::EndedLoan> Handover::advance(const std::vector<NodeTip>& nodes, bool fresh,
                                                     Instant now) {
  started_ = std::min(started_, now);
  is_starting_ &= !fresh && now < started_ + kTimeForRelays;
  const std::optional<EndedLoan> ended = review_loan(nodes, fresh, now);
  if (!awaited_) return ended;
  Step step = std::max(awaited_->step, step_of(mined_on_, awaited_->tip));
  for (const NodeTip& node : nodes) step = std::max(step, step_of(node, awaited_->tip));
  if (std::exchange(awaited_->step, step) != step) awaited_->until = now + kTimeForNode;
  awaited_->obstacle = obstacle_to(*awaited_, nodes, fresh);
  if (now >= awaited_->until || nodes.empty()) awaited_.reset();
  return ended;
}

bool Handover::is_outdated(const ledger::Hash& tip) const {
  const ledger::Entry* entry = chain_.find(tip);
  return awaited_ && entry != nullptr && entry->work < awaited_->tip.work;
}

std::optional<nlohmann::json> Handover::lend_template(const Caller& caller,
                                                      const std::string& terms, Instant now) {
  if (!lends_ || !awaited_ || awaited_->step == Step::tip) return std::nullopt;
  const auto model = models_.find({caller, terms});
  const ledger::Entry* parent = chain_.find(awaited_->tip.header.parent);
  EmptyTemplate empty;
  if (!awaited_->obstacle.empty()) {
    empty.doubt = awaited_->obstacle;
  } else if (parent == nullptr) {
    empty.doubt = "the bridge lacks the block's parent";
  } else if (model == models_.end()) {
    empty.doubt = "the node has given this caller no template on these terms yet";
  } else {
    empty = empty_template(model->second.head, now - model->second.came, awaited_->tip, *parent,
                           params_);
  }
  if (!empty.doubt.empty()) {
    if (!std::exchange(awaited_->doubted, true))
      spdlog::info("no instant template on height {}: {}", awaited_->tip.height, empty.doubt);
    return std::nullopt;
  }
  awaited_->lent_at = std::min(awaited_->lent_at, now);
  lent_ = awaited_;
  return std::optional<nlohmann::json>(std::in_place, std::move(empty.fields));
}

// Whoever sees a new tip asks for a template next, most likely on the terms of its last.
std::optional<NodeTip> Handover::lend_tip(const Caller& caller, Instant now) {
  const auto last = std::ranges::max_element(models_, {}, [&](const auto& each) {
    return std::pair(each.first.first == caller, each.second.came);
  });
  if (last == models_.end() || last->first.first != caller) return std::nullopt;
  lend_template(caller, last->first.second, now);
  if (!lent_) return std::nullopt;
  return NodeTip{lent_->tip.hash, lent_->tip.height};
}

std::optional<nlohmann::json> Handover::lend_info(const Caller& caller, const std::string& method,
                                                  Instant now) {
  const auto info = infos_.find({caller, method});
  if (info == infos_.end() || !lend_tip(caller, now)) return std::nullopt;
  const ledger::Entry* parent = chain_.find(lent_->tip.header.parent);
  return parent != nullptr ? move_to_tip(info->second, lent_->tip, *parent, params_) : std::nullopt;
}

std::optional<ledger::Hash> Handover::lent() const {
  return lent_ ? std::optional(lent_->tip.hash) : std::nullopt;
}

}  // namespace tessera::bridge
