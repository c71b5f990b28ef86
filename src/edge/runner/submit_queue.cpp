#include "runner/submit_queue.h"

namespace tessera::runner {
namespace {

// In less time a new start could hardly get two receipts, and would only blur the reason.
constexpr Duration kWorthARestart = 1s;
// Any clock can count so far.
constexpr Duration kEndless = std::chrono::years(10);

}  // namespace

void SubmitQueue::push(uint64_t lane, Submission submission) {
  submission.options.timeout = std::clamp<Duration>(submission.options.timeout, 0s, kEndless);
  lanes_[lane].waiting.push_back(std::move(submission));
}

bool SubmitQueue::is_open(const Lane& lane) const {
  if (!lane.last_started) return true;
  const auto last = under_way_.find(*lane.last_started);
  const auto is_foreign = [](const Submission& each) { return each.options.foreign; };
  return last == under_way_.end() || last->second.delivered ||
         (std::ranges::all_of(last->second.submitters, is_foreign, &Submitter::terms) &&
          !std::ranges::all_of(lane.waiting, is_foreign));
}

std::optional<SubmitQueue::Submission> SubmitQueue::next(Instant now) {
  if (!to_restart_.empty()) {
    const Submitter& newest = under_way_.at(to_restart_.front()).submitters.back();
    to_restart_.pop_front();
    Submission again{newest.terms.block, newest.terms.options};
    again.options.timeout = newest.until - now;
    return again;
  }
  for (auto& [id, lane] : lanes_) {
    while (!lane.waiting.empty() &&
           (is_open(lane) || lane.waiting.front().block->header().parent == lane.last_started)) {
      Submission submission = std::move(lane.waiting.front());
      lane.waiting.pop_front();
      lane.last_started = submission.block->hash();
      const auto [under_way, is_new] = under_way_.try_emplace(submission.block->hash());
      under_way->second.submitters.push_back({submission, now + submission.options.timeout});
      if (is_new || submission.takes_over)
        return Submission{submission.block, submission.options, nullptr, !is_new};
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

void SubmitQueue::withdraw(const ledger::Hash& block) {
  if (const auto found = under_way_.find(block); found != under_way_.end()) {
    for (Submitter& each : found->second.submitters) each.until = kLongAgo;
  }
}

std::vector<Runner::SubmitHandler> SubmitQueue::ended(const client::SubmitResult& result,
                                                      Instant now) {
  std::vector<Runner::SubmitHandler> handlers;
  const auto found = under_way_.find(result.block);
  if (found == under_way_.end()) return handlers;
  const bool timed_out = result.state == client::SubmitResult::State::timed_out;
  for (Submitter& each : std::exchange(found->second.submitters, {})) {
    if (timed_out && each.until - now >= kWorthARestart) {
      found->second.submitters.push_back(std::move(each));
    } else {
      handlers.push_back(std::move(each.terms.done));
    }
  }
  if (found->second.submitters.empty()) {
    under_way_.erase(found);
  } else {
    to_restart_.push_back(result.block);
  }
  return handlers;
}

}  // namespace tessera::runner
