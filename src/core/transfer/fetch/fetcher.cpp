#include "transfer/fetch/fetcher.h"

#include <set>

namespace tessera::transfer {
namespace {

// Of those for which no relay is known to stand. Beyond this many, the idlest gives way.
constexpr ptrdiff_t kDescriptionsPerBlock = 3;
// A download waits for its rival's while that has brought something this lately, and no longer than
// leaves it time of its own.
constexpr Duration kRivalStalled = 1500ms;
constexpr Duration kLongestWaitForRival = 3s;
// Longer than a sound port needs for everyone's gaps.
constexpr Duration kLongestWaitForGaps = 1s;
// Old blocks wait no longer for a new one that does not come.
constexpr Duration kNewsStalled = 2 * kRetryLimit;

}  // namespace

bool plausible(const wire::BlockInfo& info, const ledger::ChainParams& chain) {
  return info.body_bytes > sizeof(ledger::Header) && info.body_bytes <= chain.max_block_bytes &&
         info.sketch_bytes <= info.body_bytes / 2;
}

void Fetcher::set_relays(std::vector<SourcePtr> relays) {
  suppliers_.relays = std::move(relays);
  for (const Job& job : jobs_) {
    if (job.offerer) continue;
    for (const SourcePtr& relay : suppliers_.relays) job.download->add_source(relay);
  }
}

Fetcher::Job& Fetcher::job_for(const wire::BlockInfo& info, const ledger::Hash& hash,
                               const SourcePtr& offerer, std::optional<wire::RelayId> describer,
                               bool urgent, Instant now) {
  const auto rival = [&](const Job& job) {
    return job.offerer == offerer && job.download->hash() == hash && job.describers.none();
  };
  auto idlest = jobs_.end();
  for (auto job = jobs_.begin(); job != jobs_.end(); ++job) {
    if (job->offerer == offerer && job->download->hash() == hash && job->download->info() == info)
      return *job;
    if (!rival(*job)) continue;
    if (idlest == jobs_.end() ||
        job->download->last_progress() < idlest->download->last_progress()) {
      idlest = job;
    }
  }
  if (!describer && std::ranges::count_if(jobs_, rival) >= (offerer ? 1 : kDescriptionsPerBlock)) {
    idlest->download->withdraw_all(now);
    jobs_.erase(idlest);
  }
  const auto place = urgent ? std::ranges::find(jobs_, false, &Job::urgent) : jobs_.end();
  auto download = std::make_unique<Download>(info, hash, assembler_, counters_,
                                             offerer ? offerer_alone_ : suppliers_, now, urgent);
  Job& job = *jobs_.insert(place, {nullptr, offerer, urgent});
  job.download = std::move(download);
  return job;
}

void Fetcher::fetch_from_relay(const wire::BlockInfo& info, const ledger::Hash& hash,
                               const SourcePtr& relay, Claim claim, bool urgent, Instant now) {
  const auto said_otherwise = [&](const Job& job) {
    return job.describers[*claim.describer] && job.download->hash() == hash &&
           job.download->info() != info;
  };
  if (claim.describer && std::ranges::any_of(jobs_, said_otherwise)) return;
  Job& job = job_for(info, hash, nullptr, claim.describer, urgent, now);
  if (claim.describer) job.describers.set(*claim.describer);
  job.download->add_claim(relay, claim, now);
}

void Fetcher::fetch_from_offerer(const wire::BlockInfo& info, const ledger::Hash& hash,
                                 const SourcePtr& offerer, Claim claim, Instant now) {
  job_for(info, hash, offerer, std::nullopt, true, now).download->add_claim(offerer, claim, now);
}

void Fetcher::follow_offerer(const wire::BlockInfo& info, const SourcePtr& offerer, Instant now) {
  const auto here = std::ranges::find_if(jobs_, [&](const Job& job) {
    return job.offerer == offerer && job.download->info().header == info.header;
  });
  const uint32_t bytes_here = here != jobs_.end() ? here->download->bytes_received() : 0;
  const auto left_behind = std::ranges::find_if(jobs_, [&](const Job& job) {
    return job.offerer && job.offerer->path.misses() > 0 &&
           job.offerer->channel.session.credential.id == offerer->channel.session.credential.id &&
           job.download->info() == info && job.download->bytes_received() > bytes_here;
  });
  if (left_behind == jobs_.end()) return;
  left_behind->download->move_source(offerer, now);
  left_behind->offerer = offerer;
  if (here != jobs_.end()) jobs_.erase(here);
}

bool Fetcher::on_data(ByteView payload, Instant arrived) {
  Reader in(payload);
  wire::DataHeader header;
  wire::decode(in, header);
  if (!in.ok() || header.token == 0 || header.part > wire::Part::recipe_repair) return false;
  return std::ranges::any_of(
      jobs_, [&](const Job& job) { return job.download->on_data(header, in, arrived); });
}

bool Fetcher::on_status(const wire::RequestStatus& status, Instant arrived) {
  return std::ranges::any_of(
      jobs_, [&](const Job& job) { return job.download->on_status(status, arrived); });
}

// A description that a source has contradicted or whose bytes have failed a check, and that has a
// rival, gets the link and the send budget last.
void Fetcher::demote_disputed() {
  const auto is_suspect = [](const Job& job) {
    return job.download->contradicted() || job.download->met_a_liar();
  };
  const auto disputed = [&](const Job& job) {
    return is_suspect(job) && std::ranges::any_of(jobs_, [&](const Job& other) {
             return other.offerer == job.offerer &&
                    other.download->hash() == job.download->hash() && !is_suspect(other);
           });
  };
  auto end = jobs_.end();
  for (auto job = jobs_.begin(); (job = std::find_if(job, end, disputed)) != end; --end) {
    std::rotate(job, job + 1, end);
  }
}

// The sides of a race share most of their transactions. So the second of two whole bodies waits for
// the first, and then needs only a sketch and the difference. So does one that lacks half after its
// sketch or recipe. Otherwise the second of two recipes waits only while the first stands in a
// queue: elsewhere their shared gaps cost less than a round trip. Neither has a deadline of its
// own, and so waits only if the first's next is soon enough.
bool Fetcher::waits_for_rival(size_t index) const {
  const Download& download = *jobs_[index].download;
  if (suppliers_.first_in_line || download.info().sketch_bytes == 0) return false;
  return std::ranges::any_of(std::span(jobs_).first(index), [&](const Job& job) {
    const Download& rival = *job.download;
    if (!are_rivals(rival.info().header, download.info().header)) return false;
    const bool lacks_half =
        !download.wants_sketch() && download.missing().bytes() >= download.info().body_bytes / 2;
    if (download.followed_recipe() && !lacks_half)
      return now_ < rival.excused_until() && job.due <= download.started() + kLongestWaitForGaps;
    return (download.needs_whole_body() || lacks_half) &&
           job.due <=
               std::min(std::max(rival.last_progress() + kRivalStalled, rival.excused_until()),
                        download.started() + kLongestWaitForRival);
  });
}

// An offerer could promise for ever. On a failing line old blocks starve each other by turns, and
// none would be finished if each lost its bytes meanwhile.
Instant Fetcher::forgotten_at(const Job& job) const {
  const Download& download = *job.download;
  const bool may_starve = job.old && download.last_headway() != kLongAgo && !download.met_a_liar();
  return std::max({download.last_progress(), job.offerer ? kLongAgo : download.excused_until(),
                   may_starve ? busy_at_ : kLongAgo}) +
         kIdleLimit;
}

void Fetcher::end(const Job& job, Instant now) {
  Download& download = *job.download;
  if (download.state() == Download::State::running) return;  // Its requests run out by themselves.
  download.withdraw_all(now);
  if (download.block())
    cancel_if([&](const Job& other) { return other.download->hash() == download.hash(); });
  owner_.on_download_ended(job, now);
  for (const Job& other : jobs_) {
    if (are_rivals(other.download->info().header, download.info().header))
      other.download->reconsider_sketch();
  }
}

// Whatever has ended frees the link, and the owner may then change the jobs. So that comes first.
Instant Fetcher::advance(Instant now) {
  now_ = now;
  for (const Job& job : jobs_) job.download->assemble(now);
  for (const Job& job : jobs_) busy_at_ = std::max(busy_at_, job.download->last_headway());
  const auto goes_on = [&](const Job& job) {
    return job.download->state() == Download::State::running && now < forgotten_at(job);
  };
  if (!std::ranges::all_of(jobs_, goes_on)) {
    const auto over = std::ranges::stable_partition(jobs_, goes_on);
    const std::vector<Job> ended(std::make_move_iterator(over.begin()),
                                 std::make_move_iterator(over.end()));
    jobs_.erase(over.begin(), over.end());
    // Two descriptions of one block may be done at once.
    std::set<ledger::Hash> done;
    for (const Job& job : ended) {
      if (!job.download->block() || done.insert(job.download->hash()).second) end(job, now);
    }
    return advance(now);  // It may have filled a rival's gaps.
  }
  demote_disputed();
  Instant next = kNever;
  Download::FullLinks full;
  const Instant old_from = news_until();
  for (size_t i = 0; i < jobs_.size(); ++i) {
    Instant from = jobs_[i].old ? old_from : kLongAgo;
    if (suppliers_.pushed_until && !jobs_[i].offerer) {
      const Instant until =
          suppliers_.outruns_lanes() ? kLongAgo : suppliers_.pushed_until(*jobs_[i].download, now);
      jobs_[i].pushed = now < until;
      from = std::max(from, until);
    }
    const bool yields = now < from;
    if (yields) {
      jobs_[i].download->excuse(now);
      next = std::min(next, from);
    }
    jobs_[i].due = jobs_[i].download->advance(now, full, yields || waits_for_rival(i));
    next = std::min({next, jobs_[i].due, forgotten_at(jobs_[i])});
  }
  return next;
}

Instant Fetcher::news_until() const {
  Instant last = kLongAgo;
  for (const Job& job : jobs_) {
    if (!job.old) last = std::max({last, job.download->started(), job.download->last_headway()});
  }
  return last + kNewsStalled;
}

std::optional<Instant> Fetcher::last_progress(const ledger::Hash& hash) const {
  std::optional<Instant> latest;
  for (const Job& job : jobs_) {
    if (job.offerer || job.download->hash() != hash) continue;
    latest = std::max(latest.value_or(kLongAgo), job.download->last_progress());
  }
  return latest;
}

}  // namespace tessera::transfer
