#include "runner/submit_queue.h"

namespace tessera::runner {

void SubmitQueue::push(uint64_t lane, Submission submission) {
  lanes_[lane].waiting.push_back(std::move(submission));
}

bool SubmitQueue::is_open(const Lane& lane) const {
  if (!lane.last_started) return true;
  const auto last = under_way_.find(*lane.last_started);
  return last == under_way_.end() || last->second.delivered;
}

std::optional<SubmitQueue::Submission> SubmitQueue::next() {
  for (auto& [id, lane] : lanes_) {
    while (!lane.waiting.empty() &&
           (is_open(lane) || lane.waiting.front().block->header().parent == lane.last_started)) {
      Submission submission = std::move(lane.waiting.front());
      lane.waiting.pop_front();
      lane.last_started = submission.block->hash();
      const auto [under_way, is_new] = under_way_.try_emplace(submission.block->hash());
      under_way->second.handlers.push_back(std::exchange(submission.done, nullptr));
      if (is_new) return submission;
    }
  }
  std::erase_if(lanes_, [&](const auto& lane) { return is_open(lane.second); });
  return std::nullopt;
}

void SubmitQueue::delivered(const ledger::Hash& block) {
  if (const auto found = under_way_.find(block); found != under_way_.end()) {
    found->second.delivered = true;
  }
}

std::vector<Runner::SubmitHandler> SubmitQueue::ended(const ledger::Hash& block) {
  auto node = under_way_.extract(block);
  return node ? std::move(node.mapped().handlers) : std::vector<Runner::SubmitHandler>{};
}

}  // namespace tessera::runner
