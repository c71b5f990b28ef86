// Follows the forecast of the relay that pushes first: fetches its pages into the assembler's
// stock, and tells the relay which it holds, so that the next block can be pushed as a recipe.
//
// Pages give way to blocks. They have a path estimate of their own, so their queue at the relay,
// which is behind all other work, does not make a block's download shun that relay.
#pragma once

#include "client/relays/contact.h"
#include "transfer/fetch/fetcher.h"
#include "wire/page_push.h"

namespace tessera::client {

class ForecastFollower final : transfer::Fetcher::Owner {
 public:
  explicit ForecastFollower(Context& context)
      : context_(context), fetcher_(context.assembler, *this, false) {}

  void on_list(const Contact& from, transfer::Source& source, const wire::PageList& list,
               Instant now);
  void on_push(const Contact& from, transfer::Source& source, const wire::PagePush& push,
               Instant now);
  // That relay has told of a new tip without a recipe, so its forecast has missed the block.
  void on_plain_notice(const Contact& from);
  // Both return false if it is for no page.
  bool on_data(ByteView payload, Instant arrived) { return fetcher_.on_data(payload, arrived); }
  bool on_status(const wire::RequestStatus& status, Instant arrived) {
    return fetcher_.on_status(status, arrived);
  }
  // Frees the link for a block.
  void pause(Instant now) { fetcher_.pause(now); }
  // `relay` may be null. `busy`: a block is being fetched.
  Instant advance(Contact* relay, bool busy, Instant now);

  bool holds_pages() const { return held_.begin < held_.end; }
  const transfer::FetchCounters& counters() const { return fetcher_.counters(); }

 private:
  void on_download_ended(const transfer::Fetcher::Job& job, Instant now) override;
  void stop_fetching();
  void change_relay(Contact* relay, Instant now);
  void note_held(Instant now);
  Instant fetch(transfer::Source& path, Instant now);
  bool needs_list() const;
  void follow(transfer::Source& path, Instant now);
  void follow_within(Duration wait, Instant now) { follow_at_ = std::min(follow_at_, now + wait); }

  Context& context_;
  transfer::Fetcher fetcher_;
  Contact* relay_ = nullptr;
  transfer::SourcePtr source_;  // stands for the relay's best path

  wire::PageRange held_;
  uint32_t listed_end_ = 0;
  uint32_t waiting_bytes_ = 0;
  struct Wanted {
    wire::BlockInfo info;
    ledger::Hash hash;
    bool pushed = false;
    wire::List<Bytes, wire::PagePush::kMostSlices>
        slices;  // as data, until its download takes them
  };
  std::map<uint32_t, Wanted> wanted_;
  bool failed_ = false;  // No page is begun until the relay is next told what is held.

  Instant follow_at_ = kLongAgo;
  bool listed_ = false;     // by this relay
  bool caught_up_ = false;  // with it, once. Until then it may be pushed no recipe anyway.
  uint32_t unanswered_ = 0;
  uint32_t reported_end_ = 0;
  bool has_news_ = false;  // of a page that was not pushed, which the relay cannot guess
};

}  // namespace tessera::client
