#include "sim/deposits.h"

namespace tessera::sim {
namespace {

constexpr int kLeastPercent = 80;

}  // namespace

void MiningSite::move_to(const Block& block) {
  top_ = &block;
  for (const Block* each = top_; each != nullptr && been_on_.insert(each).second;)
    each = each->parent;
}

void MiningSite::advance() {
  if (!host_.running()) return;
  if (const Block* tip = host_.tip(); tip != nullptr && tip->work > top_->work) {
    move_to(*tip);
    if (lies) host_.submit(*tip);
  }
  host_.mine_on(lies ? ledger::Hash{} : top_->hash);
  std::erase_if(unsaved_, [&](const auto& entry) {
    const Block& block = world_.blocks.all()[entry.first];
    const client::SubmitResult* result = entry.second ? host_.result(block) : nullptr;
    return !top_->descends_from(block) ||
           (result != nullptr && result->state == client::SubmitResult::State::saved);
  });
  for (auto& [index, is_given] : unsaved_) {
    const Block& block = world_.blocks.all()[index];
    if (!std::exchange(is_given, true) || host_.result(block) != nullptr) host_.submit(block);
  }
}

const Block& MiningSite::mine() {
  const Block& block = world_.blocks.mine({.parent = top_->hash,
                                           .bytes = world_.options.block_bytes,
                                           .time = block_time(world_.now()),
                                           .padded = true});
  move_to(block);
  unsaved_[block.index] = false;
  advance();
  return block;
}

void MiningSite::stop(bool keep_state) {
  host_.stop(keep_state);
  for (auto& [index, is_given] : unsaved_) is_given = false;
}

void Exchange::review(const std::deque<MiningSite>& sites) {
  if (!host_.running()) return;
  const client::JoinedClient& its = host_.joined();
  const Instant now = host_.clock.now();
  const std::optional<client::Risk> risk = watch_.value().update(
      {its.headers(), its.tip(), its.status(), true, its.dark_mining(now)}, now);
  if (!risk) return;
  const std::string& name = world_.network.name(host_.host());
  if (std::exchange(risk_, *risk) != *risk)
    world_.trace.event("{} counts up to {}; {}", name, risk->safe_height, to_string(risk->hold));
  const Block* safe = world_.blocks.find(risk->tip);
  while (safe != nullptr && safe->height > risk->safe_height) safe = safe->parent;
  if (std::exchange(safe_, safe) == safe || safe == nullptr) return;
  int percent = 0;
  for (const MiningSite& site : sites) percent += site.has_been_on(*safe) ? site.percent() : 0;
  world_.observer.count(percent < 100 ? "safe blocks that some power lacked" : "safe blocks");
  if (percent < kLeastPercent) {
    world_.observer.fail("safe_height", "{} counts {} at height {}, on which {}% have been", name,
                         brief(safe->hash), safe->height, percent);
  }
}

void Exchange::stop(bool keep_state) {
  host_.stop(keep_state);
  const client::RiskWatch::Memory memory = watch_.value().memory();
  watch_.emplace(client::Risk::Limits{}, keep_state ? memory : client::RiskWatch::Memory{});
  safe_ = nullptr;
}

}  // namespace tessera::sim
