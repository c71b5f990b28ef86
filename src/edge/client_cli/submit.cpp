#include "client_cli/submit.h"

#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bitset>
#include <condition_variable>
#include <map>
#include <mutex>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/log.h"
#include "client/submit/submission.h"
#include "client_cli/block_file.h"
#include "client_cli/output.h"
#include "client_cli/status.h"
#include "neighbours/neighbourhood.h"
#include "net/interfaces.h"
#include "runner/neighbour_file.h"
#include "runner/state.h"
#include "runner/submit_window.h"
#include "runner/worker.h"
#include "wire/branch.h"

namespace tessera::client_cli {
namespace {

using State = client::SubmitResult::State;

// From when a relay or a neighbour has the block, which may wait for its parent or a validator.
constexpr Duration kWaitForVerdict = 2s;

using Relays = std::bitset<wire::kMaxRelays>;

struct Job {
  std::filesystem::path path;
  ledger::Hash hash;
  ledger::Header header;
  size_t bytes = 0;
  ledger::BlockPtr block;  // Null if it is to be read again.
  std::optional<client::SubmitResult> result;
  bool ends_branch = false;
  Job* parent = nullptr;  // if that is an earlier file
  // Those that have given a receipt for it or an ancestor, and for it or a descendant.
  Relays hold_below;
  Relays hold_above;
  // Files that build on it, but for those that were not judged; and who withheld those.
  size_t hopeful_children = 0;
  Relays withhold_above;
};

// Children that wait for a later file could fill the window. Otherwise the order stays.
std::vector<Job> parents_first(std::vector<Job> jobs) {
  std::map<ledger::Hash, size_t> unplaced;
  for (size_t index = 0; index < jobs.size(); ++index) unplaced.emplace(jobs[index].hash, index);
  std::vector<bool> placed(jobs.size());
  std::vector<Job> sorted;
  for (size_t index = 0; index < jobs.size(); ++index) {
    if (placed[index]) continue;
    unplaced.erase(jobs[index].hash);
    std::vector line{index};
    while (const auto parent = unplaced.extract(jobs[line.back()].header.parent))
      line.push_back(parent.mapped());
    for (const size_t each : std::views::reverse(line)) {
      placed[each] = true;
      sorted.push_back(std::move(jobs[each]));
    }
  }
  return sorted;
}

void link_to_parents(std::vector<Job>& jobs) {
  std::map<ledger::Hash, Job*> earlier;
  for (Job& job : jobs) {
    if (const auto parent = earlier.find(job.header.parent); parent != earlier.end()) {
      job.parent = parent->second;
      ++job.parent->hopeful_children;
    }
    earlier.emplace(job.hash, &job);
  }
}

// The next file waits for the verdict on a branch's last block. It cannot wait for any other, since
// a relay may need a block's descendants to judge it.
void mark_ends_of_branches(std::vector<Job>& jobs) {
  std::set<ledger::Hash> parents;
  for (const Job& job : jobs) parents.insert(job.header.parent);
  for (Job& job : jobs) job.ends_branch = !parents.contains(job.hash);
}

// Nothing if a block is rejected; each reason has then been printed.
std::optional<std::vector<Job>> check_files(const std::vector<std::filesystem::path>& files,
                                            const ledger::ChainParams& chain) {
  std::vector<Job> jobs;
  size_t total_bytes = 0;
  for (const auto& path : files) {
    BlockFile file = read_block(path, chain);
    if (!file.block) {
      log_line("{}: rejected: {}", path.string(), file.rejection);
      continue;
    }
    const size_t bytes = file.block->bytes().size();
    total_bytes += bytes;
    const bool keep = total_bytes <= runner::kMaxLaneBytes || !is_regular_file(path);
    jobs.push_back(
        {path, file.block->hash(), file.block->header(), bytes, keep ? file.block : nullptr});
  }
  if (jobs.size() == files.size()) return jobs;
  if (!jobs.empty()) log_line("nothing was submitted");
  return std::nullopt;
}

// Whether a client of another user runs there, or may be yet to. It could not read what this
// process wrote. Many users have a group of their own, which may write to all that they make.
bool is_for_another_user(const std::filesystem::path& state) {
  struct stat about{};
  if (stat((state / "memory").c_str(), &about) == 0) return about.st_uid != geteuid();
  if (stat((state / ".").c_str(), &about) != 0) return false;
  const bool own_group = about.st_uid != 0 && about.st_gid == getegid();
  return about.st_uid != geteuid() ||
         (about.st_mode & (own_group ? S_IWOTH : S_IWOTH | S_IWGRP)) != 0;
}

// Nothing if the directory is free for this process.
std::optional<Detours> owners_detours(const std::filesystem::path& state) {
  if (auto running = running_clients_detours(state)) return running;
  if (!is_for_another_user(state)) return std::nullopt;
  Detours stored;
  if (runner::discretion_in(state).relays_only) return stored;
  for (const auto& neighbour : runner::read_neighbours(state / "neighbours"))
    stored.neighbours.push_back(neighbour.address);
  return stored;
}

// A client that starts without state during a hijack finds no neighbours. The state stays the
// other client's.
void share_with_owner(runner::Options& options) {
  auto theirs = owners_detours(options.state);
  const runner::Discretion discretion = runner::discretion_in(options.state);
  const bool has_own_ways =
      options.relays_only || !options.neighbours.empty() || !options.tcp.named.empty();
  options.one_address = discretion.one_address;
  options.relays_only |= discretion.relays_only;
  if (!options.tcp.proxy && ((theirs && theirs->by_proxy) || discretion.by_proxy))
    throw InputError("the client in {} uses a proxy; give `submit` the same --proxy",
                     options.state.string());
  if (!options.tcp.proxy) options.hidden_by_another = discretion.hidden;
  if (options.bind.empty() && !options.tcp.proxy) {
    if (theirs) options.bind = std::move(theirs->locals);
    // The host may have been renumbered since its client stopped. Only a pool has to be asked.
    if (options.bind.empty() &&
        (discretion.one_address || std::ranges::any_of(discretion.addresses, net::is_own_address)))
      options.bind = discretion.addresses;
  }
  if (!theirs) return;
  options.tickets = runner::tickets_in(options.state);
  options.roster = runner::roster_in_force(*options.roster, std::exchange(options.state, {}));
  if (has_own_ways) return;
  options.tcp.named = std::move(theirs->servers);
  options.tcp.named.resize(std::min(options.tcp.named.size(), neighbours::kMostNamed));
  if (options.tcp.proxy) return;
  options.neighbours = std::move(theirs->neighbours);
  std::erase_if(options.neighbours, [&](const wire::Endpoint& address) {
    return !options.bind.empty() &&
           std::ranges::count(options.bind, is_ipv4(address), wire::is_ipv4) == 0;
  });
  options.neighbours.resize(
      std::min(options.neighbours.size(), neighbours::kMostNamed - options.tcp.named.size()));
}

class Batch : public client::Listener {
 public:
  Batch(runner::Options options, client::SubmitOptions submit, std::vector<Job> jobs)
      : roster_(options.roster),
        submit_(std::move(submit)),
        jobs_(std::move(jobs)),
        runner_(std::move(options), *this) {
    std::vector<ledger::Header> branch(jobs_.size());
    std::ranges::transform(jobs_, branch.begin(), &Job::header);
    submit_.branch = std::make_shared<const decltype(branch)>(std::move(branch));
  }

  int run() {
    start_more();
    runner_.run();
    finish();
    output_.is_written(24h);
    if (reported_ < jobs_.size()) {
      log_line("stopped before {} later file(s) were confirmed; {} of them may have been sent",
               jobs_.size() - reported_, started_ - reported_);
    }
    if (exit_code_ == 0) output_.throw_if_failed();
    return exit_code_;
  }

  void on_delivered(const ledger::Hash& block) override {
    const std::scoped_lock lock(mutex_);
    at_a_relay_.insert(block);
    note_delivered(block);
  }
  void on_carried(const ledger::Hash& block) override {
    const std::scoped_lock lock(mutex_);
    note_delivered(block);
  }
  void on_withheld(const ledger::Hash& block, wire::RelayId relay) override {
    const std::scoped_lock lock(mutex_);
    if (!withholders_[block][relay]) progressed_ = monotonic_now();
    withholders_[block][relay] = true;
    for (const ledger::Hash& each : window_.on_withheld(block)) runner_.withdraw(each);
    go_on();
  }
  void on_held_alone(const ledger::Hash& block) override {
    const std::scoped_lock lock(mutex_);
    if (window_.gives_way(block)) runner_.withdraw(block);
  }
  void on_unconfirmed(const ledger::Hash& block) override {
    log_line("block {} is not confirmed yet, though it has got out; it is still offered",
             block.hex());
  }
  void on_contested(const ledger::Hash& block) override {
    const std::scoped_lock lock(mutex_);
    contested_.insert(block);
  }
  void on_diagnosis(const client::Diagnosis& diagnosis) override {
    if (diagnosis.reason != client::Reason::none) log_line("tessera-client: {}", diagnosis.detail);
  }

 private:
  void note_delivered(const ledger::Hash& block) {
    if (!delivered_.insert(block).second) return;
    const Job& last = jobs_[started_ - 1];
    if (last.hash == block && holds_up_next(last))
      timer_.post([this, &last] { await_verdict(last); });
  }

  bool holds_up_next(const Job& job) const {
    if (job.result) return job.result->state == State::rejected;
    return job.ends_branch && !overdue_.contains(job.hash);
  }

  void await_verdict(const Job& job) {
    std::unique_lock lock(mutex_);
    const auto ends_within = [&](Duration time) {
      return changed_.wait_for(lock, time, [&] { return finished_ || job.result; });
    };
    if (ends_within(kWaitForVerdict)) return;
    if (contested_.contains(job.hash) && ends_within(2 * client::kWaitForOthers)) return;
    overdue_.insert(job.hash);
    start_more();
  }

  void finish() {
    {
      const std::scoped_lock lock(mutex_);
      finished_ = true;
    }
    changed_.notify_all();
    timer_.drain();
  }

  void start(Job& job) {
    ledger::BlockPtr block = job.block ? job.block : read_block(job.path, roster_->chain).block;
    if (!block || block->hash() != job.hash) {
      throw InputError("{} changed while the files were being submitted", job.path.string());
    }
    if (is_regular_file(job.path)) job.block.reset();
    window_.add(job.hash, job.bytes);
    client::SubmitOptions options = submit_;
    options.ends_branch = job.ends_branch;
    runner_.submit(
        std::move(block), [this, &job](const auto& result) { ended(job, result); },
        std::move(options));
  }

  void start_more() {
    while (const std::optional<ledger::Hash> block = window_.next_again()) {
      while (const auto aside = aside_.extract(*block)) {
        if (!aside.mapped()->result) start(*aside.mapped());
      }
    }
    while (started_ < jobs_.size() && window_.has_room()) {
      if (started_ > 0 && holds_up_next(jobs_[started_ - 1])) return;
      start(jobs_[started_++]);
    }
  }

  // In a long run a relay may drop a block before its receipt has been heard. A relay keeps every
  // block above its oldest, so one that gave receipts for an ancestor and for a descendant has held
  // all between them during this run. A descendant's alone says nothing. Nor do both of a block
  // that the relays still ask for, as their copies are damaged.
  void save_blocks_between_receipts() {
    const std::span open = std::span(jobs_).first(started_).subspan(reported_);
    for (Job& job : open) {
      if (job.parent != nullptr) job.hold_below |= job.parent->hold_below;
    }
    for (Job& job : std::views::reverse(open)) {
      if (job.parent != nullptr) job.parent->hold_above |= job.hold_above;
      const Relays holders = job.hold_below & job.hold_above;
      if (job.result || holders.count() < 2 || !at_a_relay_.contains(job.hash)) continue;
      settle(job, {.block = job.hash, .state = State::saved});
      runner_.withdraw(job.hash);  // Or later blocks would wait behind its offers.
      for (wire::RelayId relay = 0; relay < wire::kMaxRelays; ++relay) {
        if (holders[relay]) job.result->receipts.push_back(relay);
      }
    }
  }

  // Its room is free at once: the earlier files that it waits for may need that to start again.
  void settle(Job& job, client::SubmitResult result) {
    job.result = std::move(result);
    window_.forget(job.hash);
    if (job.result->state != State::not_judged || job.parent == nullptr) return;
    job.parent->withhold_above |= withholders_[job.hash];
    if (--job.parent->hopeful_children == 0) below_unjudged_.insert(job.parent);
  }

  // No file is left that could make these overtake. Of one that is set aside no more word will
  // come.
  void give_up_hopeless() {
    const auto is_withheld = [&](const Job* job) {
      return job->result || aside_.contains(job->hash) ||
             (job->withhold_above & ~withholders_[job->hash]).none();
    };
    for (auto next = below_unjudged_.end();
         (next = std::ranges::find_if(below_unjudged_, is_withheld)) != below_unjudged_.end();) {
      Job& job = *below_unjudged_.extract(next).value();
      if (job.result) continue;
      settle(job, {job.hash, State::not_judged, {}, std::string(wire::kSideBranchReason)});
      runner_.withdraw(job.hash);
    }
  }

  // The relays cannot judge this block, and nothing else gets on. Files that are not under way
  // would each take as long again.
  bool is_stalled_at(const client::SubmitResult& result) const {
    return result.receipts.empty() && result.reason != client::Submission::kGaveNoReceipt &&
           monotonic_now() > progressed_ + submit_.timeout / 2 &&
           (started_ < jobs_.size() || window_.blocks_aside() > 0);
  }

  void ended(Job& job, const client::SubmitResult& result) {
    const std::scoped_lock lock(mutex_);
    if (job.result || finished_) return;
    if (window_.sets_aside(result)) {
      aside_.emplace(job.hash, &job);
      return go_on();
    }
    settle(job, result);
    changed_.notify_all();
    for (const wire::RelayId relay : result.receipts)
      job.hold_below[relay] = job.hold_above[relay] = true;
    if (result.state == State::saved) {
      progressed_ = monotonic_now();
      save_blocks_between_receipts();
    }
    go_on();
  }

  void go_on() {
    give_up_hopeless();
    while (!finished_ && jobs_[reported_].result) {
      const Job& next = jobs_[reported_++];
      finished_ = !report(next) || reported_ == jobs_.size();
    }
    if (finished_) {
      runner_.stop();
    } else {
      start_more();
    }
  }

  // Returns whether later blocks are still worth sending.
  bool report(const Job& job) {
    const client::SubmitResult& result = *job.result;
    const std::string name = job.path.string();
    switch (result.state) {
      case State::saved:
        output_.print(fmt::format("{}: saved {} on relays {}", name, job.hash.hex(),
                                  fmt::join(result.receipts, ", ")));
        return true;
      case State::rejected:
        log_line("{}: rejected {}: {}", name, job.hash.hex(), result.reason);
        exit_code_ = kExitRejected;
        return false;
      case State::timed_out:
        log_line("{}: not confirmed as saved in {:g} s: {}", name, to_seconds(submit_.timeout),
                 result.receipts.empty() && job.hold_above.count() >= 2
                     ? "the relays hold later blocks, and seem to keep none so old"
                     : result.reason);
        exit_code_ = kExitNotSaved;
        return delivered_.contains(job.hash) && !is_stalled_at(result);
      case State::not_judged:
        log_line("{}: not judged {}: {}", name, job.hash.hex(), result.reason);
        exit_code_ = kExitNotSaved;
        return true;
    }
    return false;
  }

  wire::RosterPtr roster_;
  client::SubmitOptions submit_;
  std::mutex mutex_;  // The listener's thread and the timer's both start jobs.
  std::condition_variable changed_;
  std::vector<Job> jobs_;
  size_t started_ = 0;
  size_t reported_ = 0;
  runner::SubmitWindow window_;
  std::multimap<ledger::Hash, Job*> aside_;
  std::set<ledger::Hash> delivered_;  // to a relay or a neighbour
  std::set<ledger::Hash> at_a_relay_;
  std::set<ledger::Hash> contested_;
  std::map<ledger::Hash, Relays> withholders_;
  std::set<Job*> below_unjudged_;   // Those with no hopeful child.
  std::set<ledger::Hash> overdue_;  // Their verdicts are waited for no longer.
  Instant progressed_ = kLongAgo;   // A block was saved, or shown to a validator.
  bool finished_ = false;
  int exit_code_ = 0;
  Output output_;
  runner::Runner runner_;
  runner::Worker timer_{[this] { runner_.stop(); }};
};

}  // namespace

int submit(runner::Options options, const client::SubmitOptions& submit,
           const std::vector<std::filesystem::path>& files) {
  auto jobs = check_files(files, options.roster->chain);
  if (!jobs) return kExitRejected;
  jobs = parents_first(std::move(*jobs));
  mark_ends_of_branches(*jobs);
  link_to_parents(*jobs);
  options.follow = false;
  if (!options.state.empty()) share_with_owner(options);
  options.on_state_error = [](std::string_view cause) {
    if (!cause.empty()) log_line("tessera-client: {}; going on without the state", cause);
  };
  return Batch(std::move(options), submit, std::move(*jobs)).run();
}

}  // namespace tessera::client_cli
