// Follows one forecast: fetches its pages into the assembler's stock, and tells its *upstream*
// which it holds, so that the next block can be pushed as a recipe. That is a relay or a neighbour,
// as ForecastSide chooses. A neighbour's list counts only under a relay's signature, and each page
// is checked against its list.
//
// Pages give way to blocks. They have a path estimate of their own, so their queue upstream, which
// is behind all other work, does not make a block's download shun that supplier.
#pragma once

#include "client/relays/contact.h"
#include "neighbours/neighbour.h"
#include "neighbours/page_desk.h"
#include "transfer/fetch/fetcher.h"

namespace tessera::client {

class ForecastFollower final : transfer::Fetcher::Owner {
 public:
  // One of the two at most.
  struct Upstream {
    Contact* relay = nullptr;
    std::shared_ptr<neighbours::Neighbour> parent{};

    bool operator==(const Upstream&) const = default;
  };

  // `desk` is null unless the client serves.
  ForecastFollower(Context& context, neighbours::PageDesk* desk)
      : context_(context), desk_(desk), fetcher_(context.assembler, *this, false) {}

  const Upstream& upstream() const { return upstream_; }
  void set_upstream(Upstream upstream, Instant now);

  // From its upstream. What is not signed has no seal and no hops.
  void on_pages(const wire::SignedPages& pages, const wire::Session& session, Instant now);
  // Both return false if it is for no page.
  bool on_data(ByteView payload, Instant arrived) { return fetcher_.on_data(payload, arrived); }
  bool on_status(const wire::RequestStatus& status, Instant arrived) {
    return fetcher_.on_status(status, arrived);
  }
  bool is_neighbours(uint64_t token) const { return fetcher_.is_neighbours(token); }
  // Frees the link for a block.
  void pause(Instant now) { fetcher_.pause(now); }
  // `busy`: a block is being fetched.
  Instant advance(bool busy, Instant now);

  bool holds_pages() const { return held_.begin < held_.end; }
  // With this upstream, once. Until then it may be pushed no recipe anyway.
  bool caught_up() const { return caught_up_; }
  // Its upstream is a neighbour that has refused, is silent or stalls, or has sent what is false.
  bool parent_fails(Instant now) const;
  // The size of all the pages that it has come to want since the last call.
  size_t take_page_bytes() { return std::exchange(page_bytes_, 0); }
  const transfer::FetchCounters& counters() const { return fetcher_.counters(); }

 private:
  struct Wanted {
    wire::BlockInfo info;
    ledger::Hash hash;
    bool pushed = false;
    std::vector<Bytes> slices{};  // as data, until its download takes them
  };

  transfer::Source* path_upstream(Instant now) const;
  bool is_proven(const wire::SignedPages& pages, Instant now);
  bool take_list(const wire::SignedPages& pages, Instant now);
  void take_slice(const wire::PagePush& push, uint32_t number, const wire::Session& session);
  void on_download_ended(const transfer::Fetcher::Job& job, Instant now) override;
  void stop_fetching();
  void note_held(Instant now);
  Instant fetch(transfer::Source& path, Instant now);
  bool needs_list() const;
  std::optional<wire::FollowTerms> terms() const;
  Duration period() const;
  void follow(transfer::Source& path, Instant now);
  void follow_within(Duration wait, Instant now) { follow_at_ = std::min(follow_at_, now + wait); }

  Context& context_;
  neighbours::PageDesk* desk_;
  transfer::Fetcher fetcher_;
  Upstream upstream_;
  transfer::SourcePtr source_;  // stands for the best path upstream

  wire::PageRange held_;
  uint32_t listed_end_ = 0;
  uint32_t ready_end_ = 0;  // of what its upstream has
  uint32_t waiting_bytes_ = 0;
  uint8_t hops_ = wire::SignedPages::kTooManyHops;  // as its upstream last said
  std::map<uint32_t, Wanted> wanted_;
  bool failed_ = false;  // No page is begun until its upstream is next told what is held.
  bool lacks_most_ = !context_.assembler.knows_transactions();  // of the last page
  size_t page_bytes_ = 0;

  Instant follow_at_ = kLongAgo;
  bool listed_ = false;  // by this upstream
  bool caught_up_ = false;
  bool refused_ = false;  // or it has lied
  Instant heard_ = kLongAgo;
  Instant changed_ = kLongAgo;  // An upstream went over to another forecast.
  Instant got_on_ = kLongAgo;   // when it last got part of a page, or waited for none
  uint64_t bytes_by_then_ = 0;
  uint32_t unanswered_ = 0;
  uint32_t reported_end_ = 0;
  bool has_news_ = false;  // of a page that was not pushed, which a relay cannot guess
  ledger::Hash proven_{};  // the last signed list. Each slice repeats it.
};

}  // namespace tessera::client
