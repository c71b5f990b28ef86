// Turns what relays say they hold into downloads. Clients follow relays with it, and relays their
// peers.
//
// An announced tip whose parent is known is fetched at once. Otherwise the relay's headers are read
// first, from further and further back until they connect. Missing ancestors and side blocks are
// then described and fetched, lowest first, a bounded number at a time. Only a header with its work
// proven and its parent known is ever wanted.
#pragma once

#include <map>

#include "transfer/fetcher.h"

namespace tessera::transfer {

class Tracker {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // False for a block that is held, or that the owner has no use for.
    virtual bool wants(const ledger::Entry& entry) const = 0;
    // False while there is no room for it. Call poke() when that changes.
    virtual bool has_room_for(const ledger::Entry& /*entry*/) const { return true; }
    // The owner has its bytes and is still judging it. It is fetched again if they are dropped.
    virtual bool has_arrived(const ledger::Entry& /*entry*/) const { return false; }
    virtual void on_header(const ledger::Entry& /*entry*/) {}
    // A relay's tip, before wants() is asked about it.
    virtual void on_tip_heard(const ledger::Entry& /*entry*/, Instant /*now*/) {}
    // It is old, and no relay has it any more.
    virtual void on_unavailable(const ledger::Entry& /*entry*/, Instant /*now*/) {}
  };

  // `all_sides`: want every side block that a relay lists, however old.
  Tracker(ledger::HeaderTree& tree, Fetcher& fetcher, Owner& owner, bool all_sides)
      : tree_(tree), fetcher_(fetcher), owner_(owner), all_sides_(all_sides) {}

  void set_relays(const std::map<wire::RelayId, std::vector<SourcePtr>>& paths);

  // Some of the tip follows unasked, if `path` is set.
  struct Push {
    SourcePtr path;
    uint32_t tail_bytes = 0;
  };
  void on_holdings(wire::RelayId relay, const wire::Holdings& holdings, const Push& push,
                   Instant now);
  void on_headers(wire::RelayId relay, const wire::Headers& headers, Instant now);
  void on_description(wire::RelayId relay, const wire::Description& description, Instant now);
  Instant advance(Instant now, WallTime wall);

  // Fetches the block and the ancestors that the owner wants.
  void want(const ledger::Entry& entry);
  // Reads the relay's headers from this height, unless it is reading them already.
  void scan(wire::RelayId relay, ledger::Height from, Instant now);
  bool scanning(wire::RelayId relay) const;
  // Something changed that may let more be fetched.
  void poke() { due_ = kLongAgo; }

 private:
  struct Scan {
    ledger::Height from = 0;
    wire::Cursor cursor;
    Instant ask_at;
    std::map<wire::Cursor, wire::Headers> ahead;  // pages that overtook the one at the cursor
  };
  struct Holder {
    uint64_t bit = 0;
    std::vector<SourcePtr> paths;
    std::vector<ledger::Hash> questions;  // not sent yet
    std::optional<wire::Holdings> holdings;
    const ledger::Entry* tip = nullptr;  // the last that connected
    Instant resolve_at = kNever;         // while some of its holdings are not in the tree
    std::optional<Scan> scan;
    uint32_t depth = 0;  // how far below the known headers the next scan starts
    uint32_t fruitless_scans = 0;
    bool gave_way = false;
    uint64_t scanned_inventory = 0;
  };
  struct Wanted {
    const ledger::Entry* entry = nullptr;
    Instant ask_at = kLongAgo;
    Instant asked = kLongAgo;
    Instant opinion_at = kNever;
    uint64_t described_by = 0;  // holders' bits
    uint32_t opinions = 0;      // rounds of them

    uint32_t tries = 0;
    uint32_t denials = 0;
  };
  using Place = std::pair<ledger::Height, ledger::Hash>;

  static Source* best_path(const Holder& holder, Instant now);
  ledger::HeaderVerdict add_header(const ledger::Header& header, const ledger::Hash& hash);
  void fetch(const Holder& holder, const wire::BlockInfo& info, const ledger::Entry& entry,
             const Push& push, Instant now);
  void resolve(Holder& holder, const Push& push, Instant now);
  void scan_deeper(Holder& holder, ledger::Height below, Instant now);
  void start_scan(Holder& holder, ledger::Height from, Instant now);
  void take_page(Holder& holder, const wire::Headers& headers, Instant now);
  void advance_scan(Holder& holder, Instant now);
  void advance_wanted(Instant now);
  void ask_description(Wanted& wanted, Instant now);
  std::vector<Holder*> describers(const Wanted& wanted, Instant now);

  static void send_questions(Holder& holder, Instant now);
  void ask_second_opinion(Wanted& wanted, Instant now);
  bool beyond_window(const ledger::Entry& entry) const;
  void wake_at(Instant when) { due_ = std::min(due_, when); }

  ledger::HeaderTree& tree_;
  Fetcher& fetcher_;
  Owner& owner_;
  bool all_sides_;
  std::map<wire::RelayId, Holder> holders_;
  std::map<Place, Wanted> wanted_;
  Instant due_ = kNever;
  // As of the last advance(). Before the first, every header is early and is tried again then.
  WallTime wall_{};
};

}  // namespace tessera::transfer
