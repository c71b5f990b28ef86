#include "transfer/fetch/fetcher.h"

namespace tessera::transfer {
namespace {

// Each relay could describe a block in its own way. Beyond this many, the idlest gives way.
constexpr ptrdiff_t kDescriptionsPerBlock = 3;
// A download waits for its rival's while that has brought something this lately, and no longer than
// leaves it time of its own.
constexpr Duration kRivalStalled = 1500ms;
constexpr Duration kLongestWaitForRival = 3s;

}  // namespace

bool plausible(const wire::BlockInfo& info, const ledger::ChainParams& chain) {
  return info.body_bytes > sizeof(ledger::Header) && info.body_bytes <= chain.max_block_bytes &&
         info.sketch_bytes <= info.body_bytes / 2;
}

void Fetcher::set_relays(std::vector<SourcePtr> relays) {
  relays_ = std::move(relays);
  for (const Job& job : jobs_) {
    if (job.offerer) continue;
    for (const SourcePtr& relay : relays_) job.download->add_source(relay);
  }
}

Fetcher::Job& Fetcher::job_for(const wire::BlockInfo& info, const ledger::Hash& hash,
                               const SourcePtr& offerer, bool urgent, Instant now) {
  const auto rival = [&](const Job& job) {
    return job.offerer == offerer && job.download->hash() == hash;
  };
  auto idlest = jobs_.end();
  for (auto job = jobs_.begin(); job != jobs_.end(); ++job) {
    if (!rival(*job)) continue;
    if (job->download->info() == info) return *job;
    if (idlest == jobs_.end() ||
        job->download->last_progress() < idlest->download->last_progress()) {
      idlest = job;
    }
  }
  if (std::ranges::count_if(jobs_, rival) >= (offerer ? 1 : kDescriptionsPerBlock)) {
    jobs_.erase(idlest);
  }
  const auto place = urgent ? std::ranges::find(jobs_, false, &Job::urgent) : jobs_.end();
  auto download = std::make_unique<Download>(info, hash, assembler_, counters_, style_, now);
  Job& job = *jobs_.insert(place, {nullptr, offerer, urgent});
  job.download = std::move(download);
  if (!offerer) {
    for (const SourcePtr& relay : relays_) job.download->add_source(relay);
  }
  return job;
}

void Fetcher::fetch_from_relay(const wire::BlockInfo& info, const ledger::Hash& hash,
                               const SourcePtr& relay, Claim claim, bool urgent, Instant now) {
  job_for(info, hash, nullptr, urgent, now).download->add_claim(relay, claim, now);
}

void Fetcher::fetch_from_offerer(const wire::BlockInfo& info, const ledger::Hash& hash,
                                 const SourcePtr& offerer, Claim claim, Instant now) {
  job_for(info, hash, offerer, true, now).download->add_claim(offerer, claim, now);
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
  if (!in.ok() || header.part > wire::Part::recipe_repair) return false;
  return std::ranges::any_of(
      jobs_, [&](const Job& job) { return job.download->on_data(header, in, arrived); });
}

bool Fetcher::on_status(const wire::RequestStatus& status, Instant arrived) {
  return std::ranges::any_of(
      jobs_, [&](const Job& job) { return job.download->on_status(status, arrived); });
}

// A description that a source has contradicted, and that has a rival, gets the link last.
void Fetcher::demote_disputed() {
  const auto disputed = [&](const Job& job) {
    return job.download->contradicted() && std::ranges::any_of(jobs_, [&](const Job& other) {
             return other.offerer == job.offerer &&
                    other.download->hash() == job.download->hash() &&
                    !other.download->contradicted();
           });
  };
  auto end = jobs_.end();
  for (auto job = jobs_.begin(); (job = std::find_if(job, end, disputed)) != end; --end) {
    std::rotate(job, job + 1, end);
  }
}

// The sides of a race share most of their transactions. So the second of two whole bodies waits for
// the first, and then needs only a sketch and the difference.
Instant Fetcher::held_for_rival(size_t index) const {
  const Download& download = *jobs_[index].download;
  if (style_.eager || !download.needs_whole_body() || download.info().sketch_bytes == 0)
    return kLongAgo;
  for (const Job& job : std::span(jobs_).first(index)) {
    if (are_rivals(job.download->info().header, download.info().header)) {
      return std::min(job.download->last_progress() + kRivalStalled,
                      download.started() + kLongestWaitForRival);
    }
  }
  return kLongAgo;
}

Instant Fetcher::advance(Instant now) {
  demote_disputed();
  Instant next = kNever;
  for (size_t i = 0; i < jobs_.size();) {
    Download& download = *jobs_[i].download;
    next = std::min(
        {next, download.advance(now, held_for_rival(i)), download.last_progress() + kIdleLimit});
    if (download.state() == Download::State::running &&
        now < download.last_progress() + kIdleLimit) {
      ++i;
      continue;
    }
    {
      const Job ended = std::move(jobs_[i]);
      jobs_.erase(jobs_.begin() + static_cast<ptrdiff_t>(i));
      if (download.state() == Download::State::done) {
        cancel_if([&](const Job& job) { return job.download->hash() == download.hash(); });
      }
      if (download.state() != Download::State::running) owner_.on_download_ended(ended, now);
      for (const Job& job : jobs_) {
        if (are_rivals(job.download->info().header, download.info().header))
          job.download->reconsider_sketch();
      }
    }
    // That freed the link, and the owner may have changed the jobs.
    i = 0;
    next = kNever;
  }
  return next;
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
