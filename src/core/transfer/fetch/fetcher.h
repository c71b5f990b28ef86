// All the downloads of one client or relay. Every hop uses it.
//
// Relays that describe a block alike share one download, and any relay may be asked for its bytes.
// Each relay stands for one description of a block while that download lasts, and nobody else can
// end it. Each other offerer has a download of its own, so no one's body can spoil or hold up
// another's. The first download of a block to finish ends the rest.
#pragma once

#include <bitset>

#include "transfer/fetch/download.h"

namespace tessera::transfer {

// Whether the sizes are ones that a block of this chain can have.
bool plausible(const wire::BlockInfo& info, const ledger::ChainParams& chain);

class Fetcher {
 public:
  struct Job {
    std::unique_ptr<Download> download;
    SourcePtr offerer;  // null: shared among the relays
    bool urgent = false;
    Instant due = kNever;  // the download's next deadline
    std::bitset<wire::kMaxRelays> describers;
    bool old = false;     // It asks for nothing before news_until().
    bool pushed = false;  // Nor while lanes bring it.
  };
  class Owner {
   public:
    virtual ~Owner() = default;
    // Called from advance(), with a download that is done or has failed.
    virtual void on_download_ended(const Job& job, Instant now) = 0;
  };

  // A download that brings nothing for this long, with no excuse, is forgotten.
  static constexpr Duration kIdleLimit = 10s;
  Instant forgotten_at(const Job& job) const;

  Fetcher(Assembler& assembler, Owner& owner, bool first_in_line)
      : assembler_(assembler), owner_(owner), suppliers_{.first_in_line = first_in_line} {}
  Fetcher(const Fetcher&) = delete;

  // Its relays are set with set_relays().
  Suppliers& suppliers() { return suppliers_; }
  void set_relays(std::vector<SourcePtr> relays);

  // `info` must be plausible. Urgent downloads get the link first.
  void fetch_from_relay(const wire::BlockInfo& info, const ledger::Hash& hash,
                        const SourcePtr& relay, Claim claim, bool urgent, Instant now);
  void fetch_from_offerer(const wire::BlockInfo& info, const ledger::Hash& hash,
                          const SourcePtr& offerer, Claim claim, Instant now);
  // An offerer whose port has changed is a new source with the old session. If a download stands
  // still at another of its addresses, and has got further than at this one, it goes on from here.
  void follow_offerer(const wire::BlockInfo& info, const SourcePtr& offerer, Instant now);
  template <class Predicate>
  void cancel_if(Predicate predicate) {
    std::erase_if(jobs_, [&](const Job& job) {
      if (!predicate(job)) return false;
      job.download->withdraw_all(now_);
      return true;
    });
  }
  // Takes back all requests, until the next advance(). The bytes are kept.
  void pause(Instant now) {
    for (const Job& job : jobs_) job.download->withdraw_all(now);
  }
  template <class Predicate>
  void mark_old(Predicate is_old) {
    for (Job& job : jobs_) job.old = is_old(job);
  }
  // Until then a download that is not old has just begun, or gets on.
  Instant news_until() const;
  // Downloads of a lower rank get the link first. Among equals the order stays.
  template <class Rank>
  void sort_by(Rank rank) {
    if (!std::ranges::is_sorted(jobs_, {}, rank)) std::ranges::stable_sort(jobs_, {}, rank);
  }

  bool is_neighbours(uint64_t token) const {
    return std::ranges::any_of(jobs_,
                               [&](const Job& job) { return job.download->is_neighbours(token); });
  }
  // Both return false if no download expects it.
  bool on_data(ByteView payload, Instant arrived);
  bool on_status(const wire::RequestStatus& status, Instant arrived);
  Instant advance(Instant now);

  const std::vector<Job>& jobs() const { return jobs_; }
  // When a download of the block from the relays last got anywhere; nothing if there is none.
  std::optional<Instant> last_progress(const ledger::Hash& hash) const;
  const FetchCounters& counters() const { return counters_; }

 private:
  Job& job_for(const wire::BlockInfo& info, const ledger::Hash& hash, const SourcePtr& offerer,
               std::optional<wire::RelayId> describer, bool urgent, Instant now);
  void demote_disputed();
  bool waits_for_rival(size_t index) const;
  void end(const Job& job, Instant now);

  Assembler& assembler_;
  Owner& owner_;
  Suppliers suppliers_;
  const Suppliers offerer_alone_{.first_in_line = true};
  FetchCounters counters_;
  Instant now_ = kLongAgo;      // of the last advance()
  Instant busy_at_ = kLongAgo;  // the last headway of any download
  std::vector<Job> jobs_;       // the urgent first, the disputed last, and otherwise the oldest
};

}  // namespace tessera::transfer
