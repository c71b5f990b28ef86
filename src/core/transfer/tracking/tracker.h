// Turns signed holdings into downloads. Clients follow relays and neighbours with it, and relays
// their peers. HeaderSync connects the headers, BlockTable decides whom to ask about which block,
// and this joins them to the Fetcher.
//
// Only a header with its work proven and its parent known is ever wanted, and only if a relay
// stands for it: a signed tip or side block, a block in a relay's own headers, or an ancestor of
// one. A neighbour becomes a source of a block only by describing it when asked, as a relay has
// signed it. Its own description is the last resort, once a round has brought no other: it may be
// the only honest path, and know no signed words or reach no relay that still has the block.
//
// A client's link goes first to new tips, in the order heard (but the newest first while it has no
// tip), then to their recent ancestors, to their rivals, to older blocks that it has missed, and to
// its backlog. Of those, as many are under way as fill it. Blocks that nobody seems to have come
// last. The missed and the backlog ask for nothing while one of the others gets on, since the
// link's rate may not be known well enough to share it.
//
// A holder that has described an old block, and then sent next to nothing for kSilenceLimit, is not
// believed about old blocks for as long again, or until it sends something. So it is with one whose
// replies lack most of what was asked, however many they are.
#pragma once

#include "transfer/fetch/fetcher.h"
#include "transfer/tracking/block_table.h"
#include "transfer/tracking/catch_up_window.h"
#include "transfer/tracking/extents.h"
#include "transfer/tracking/header_sync.h"
#include "transfer/tracking/reprieves.h"

namespace tessera::transfer {

class Tracker final : HeaderSync::Owner, BlockTable::Owner, Questions::Owner {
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
    // It is to be given up as soon as the relays deny it, even if it is recent.
    virtual bool is_optional(const ledger::Entry& /*entry*/) const { return false; }
    // It was not new while the owner ran, and goes behind all that was.
    virtual bool is_backlog(const ledger::Entry& /*entry*/) const { return false; }
    virtual void on_header(const ledger::Entry& /*entry*/) {}
    // A signed tip, before wants() is asked about it.
    virtual void on_tip_heard(const ledger::Entry& /*entry*/, Instant /*now*/) {}
    // Bytes that start with the header of a wanted block, which a relay has sent whole. Nothing
    // else of them is checked.
    virtual void on_small_block(HolderId /*id*/, const ledger::Entry& /*entry*/, Bytes&& /*bytes*/,
                                Instant /*now*/) {}
    // Somebody waits for it, so it is kept open for a relay that has not denied it (reprieves.h).
    virtual bool is_awaited(const ledger::Entry& /*entry*/) const { return false; }
    // It is old or optional, a relay has it no more, and no holder in reach has it (hearing.h). It
    // is `gone` if every relay has denied it. One that is still awaited after this stays open.
    virtual void on_unavailable(const ledger::Entry& /*entry*/, bool /*gone*/) {}
    // Blocks that were unavailable may be had now, from this height up (verdicts.h).
    virtual void on_verdicts_withdrawn(ledger::Height /*from*/, Instant /*now*/) {}
    // All but those that are known to be down. Neighbours may have a way to these.
    virtual RelaySet running_relays() const { return {}; }
    // See Questions::Owner.
    virtual uint64_t questions_dropped() const { return 0; }
    // For an owner whose tree need not begin where the holders' do. See HeaderSync::Owner.
    virtual bool is_far(ledger::Height /*height*/) const { return false; }
    virtual void on_unexplained(HolderId /*id*/, const wire::Holdings& /*holdings*/,
                                bool /*stranded*/, Instant /*now*/) {}
    virtual bool awaits_checkpoint(HolderId /*id*/) const { return false; }
    virtual ledger::Height held_height() const { return 0; }
    // A holder's header does not fit the tree.
    virtual void on_refused(ledger::HeaderVerdict /*verdict*/) {}
    // An answer to the owner's own GetChain.
    virtual void on_chain_page(HolderId /*id*/, const wire::Headers& /*page*/) {}
  };

  // `all_sides`: want every side block that a relay lists, however old and however many.
  Tracker(ledger::HeaderTree& tree, Fetcher& fetcher, Owner& owner, bool all_sides)
      : tree_(tree),
        fetcher_(fetcher),
        owner_(owner),
        all_sides_(all_sides),
        sync_(tree, questions_, *this, !all_sides) {}

  void set_relays(const std::map<wire::RelayId, std::vector<SourcePtr>>& paths);
  // Adding one again changes its paths.
  void add_neighbour(HolderId id, std::vector<SourcePtr> paths);
  void remove_neighbour(HolderId id) { remove(id); }

  // Some of the tip follows unasked, if `path` is set.
  struct Push {
    SourcePtr path;
    uint32_t tail_bytes = 0;
    uint32_t recipe_bytes = 0;
  };
  // A relay's own holdings, or some relay's signed ones that a neighbour has passed on. The
  // neighbour can be asked about them, but need not have the blocks.
  void on_holdings(HolderId id, const wire::Holdings& holdings, const Push& push, Instant now);
  void on_headers(HolderId id, const wire::Headers& headers, Instant now);
  void on_description(HolderId id, const wire::Description& description, Instant now);
  // The relay stands for this block, which `parent` has begun to push: down a lane, or if it is
  // that relay, as a recipe.
  void on_manifest(wire::RelayId relay, const wire::BlockInfo& info, const SourcePtr& parent,
                   Instant now, uint32_t recipe_bytes = 0);
  void on_slice(wire::RelayId relay, const wire::BlockSlice& slice, Instant now);
  void on_extent(const wire::Extent& extent, Instant asked, const wire::RosterPtr& roster);
  Instant advance(Instant now, WallTime wall);

  // Fetches the block and the ancestors that the owner wants.
  void want(const ledger::Entry& entry, HolderId sponsor = BlockTable::kOwner);
  // A signed tip that has connected, now or before.
  void on_tip_known(const ledger::Entry& entry, Instant now, HolderId sponsor = BlockTable::kOwner);
  // The block's entry, if a download of it as described may start now.
  const ledger::Entry* fetchable(const wire::BlockInfo& info) const;
  // Whether its download goes before those of other blocks.
  bool urgent(const ledger::Entry& entry) const;
  // Reads the holder's headers from this height, unless it is reading them already.
  void scan(HolderId id, ledger::Height from);
  // While some relay is out of reach, mute or discredited, asks the next neighbour or mute relay
  // about the ends of the owner's gaps, whichever run gave them up, and of the blocks that rest. A
  // description withdraws the verdicts.
  void ask_after(RangeSet given_up, Instant now);
  bool scanning(HolderId id) const { return sync_.reading(id); }
  bool seeks(const ledger::Entry& entry) const { return table_.contains(entry); }
  // The block is sought, and that relay has denied it since it announced it.
  bool is_disowned(const ledger::Entry& entry, wire::RelayId relay) const {
    return table_.says_no_more(entry, relay);
  }
  // A verdict or its withdrawal may wait for them.
  bool needs_extents() const;
  const Extents& extents() const { return extents_; }
  bool seeks_a_loser() const { return sync_.seeks_a_side() || table_.has_rival(*this); }
  // Takes the headers that lead to `tip`, which is of another tree, whatever any holder's ration.
  void add_branch(const ledger::Entry& tip);
  // Forgets what was wanted. Holdings must be passed in again.
  void on_tree_replaced();
  const Holders& holders() const { return holders_; }
  Questions& questions() { return questions_; }
  const ledger::Entry& best_tip() const { return *best_tip_; }
  // Whether the download of a new tip began lately, and has not ended.
  bool fetching_tip(Instant now) const;
  // Blocks that were missed, and no new one.
  bool fetches_backlog(Instant now) const;
  // Something changed that may let more be fetched.
  void poke() { due_ = kLongAgo; }

  // Whether a relay has signed a description that a neighbour gives.
  std::function<bool(const wire::BlockInfo&)> is_signed = [](const auto&) { return true; };

 private:
  // Of a block's downloads.
  struct Survey {
    BlockTable::State state = BlockTable::State::fetching;
    bool suspect = false;  // A description may be false.
    bool moving = false;
    Motion motion = Motion::none;
    size_t bytes = 0;  // of those that get on
  };

  void on_header(const ledger::Entry& entry) override { owner_.on_header(entry); }
  void on_tip(HolderId id, const ledger::Entry& entry, const wire::BlockInfo& info,
              Instant now) override;
  void on_side(HolderId id, const ledger::Entry& entry) override;
  void on_listed(HolderId id, const ledger::Entry& entry) override;
  bool is_far(ledger::Height height) const override { return owner_.is_far(height); }
  void on_unexplained(HolderId id, const wire::Holdings& holdings, bool stranded,
                      Instant now) override {
    owner_.on_unexplained(id, holdings, stranded, now);
  }
  bool awaits_checkpoint(HolderId id) const override { return owner_.awaits_checkpoint(id); }
  void on_refused(ledger::HeaderVerdict verdict) override { owner_.on_refused(verdict); }
  ledger::Height held_height() const override { return owner_.held_height(); }

  BlockTable::State state_of(const ledger::Entry& entry) const override;
  std::vector<BlockTable::Candidate> candidates(const ledger::Entry& entry,
                                                Instant now) const override;
  bool may_give_up(const ledger::Entry& entry) const override;
  bool on_best_chain(const ledger::Entry& entry) const override;
  size_t bytes_under_way(const ledger::Entry& entry) const override;
  bool is_rival(const ledger::Entry& entry) const override;
  Standing standing_of(HolderId id, Instant now) const override;
  bool has_passed(HolderId relay, const ledger::Entry& entry) const override;
  RelaySet running_relays() const override { return owner_.running_relays() & extents_.running(); }
  Motion motion_of(const ledger::Entry& entry) const override;
  Pruning pruning_of(const ledger::Entry& entry) const override {
    return extents_.pruning_of(entry);
  }

  uint64_t questions_dropped() const override { return owner_.questions_dropped(); }
  void on_sent(HolderId id, std::span<const ledger::Hash> blocks) override;

  void remove(HolderId id);
  void want_branch(const ledger::Entry& end, HolderId sponsor);
  bool is_old(const ledger::Entry& entry) const;
  BlockTable::Lane lane_for(const ledger::Entry& entry) const;
  bool asks_whole(const ledger::Entry& entry, Instant now) const;
  void ask(HolderId id, std::vector<ledger::Hash> blocks, Instant now);
  void on_heard(HolderId id, Instant now);
  bool may_start(const ledger::Entry& entry, const wire::BlockInfo& info) const;
  bool has_place_for(const ledger::Entry& entry, std::optional<HolderId> holder) const;
  void fetch(HolderId id, const ledger::Entry& entry, const wire::BlockInfo& info, const Push& push,
             Instant now);
  void time_answer(HolderId id, bool continues, Instant arrived);
  void order_downloads();
  Instant survey_downloads(Instant now);
  Instant decide(Instant now);
  void give_up(const BlockTable::Verdict& verdict, Instant now);
  void seek_again(std::span<const ledger::Hash> blocks);
  Reprieves::Fate fate_of(const ledger::Hash& block) const;

  ledger::HeaderTree& tree_;
  Fetcher& fetcher_;
  Owner& owner_;
  bool all_sides_;
  Holders holders_;
  Questions questions_{holders_, *this};
  HeaderSync sync_;
  BlockTable table_;
  Extents extents_;
  Verdicts verdicts_{holders_};
  Reprieves reprieves_;
  size_t gap_questions_ = 0;
  const ledger::Entry* best_tip_ = tree_.root();  // of the signed ones; among equals the first
  // As of the start of the table's pass.
  boost::unordered_flat_map<ledger::Hash, Survey, std::hash<ledger::Hash>> downloads_;
  CatchUpWindow window_{all_sides_};
  Line::Train answer_;
  HolderId answerer_ = 0;
  wire::Cursor next_page_;  // of that answer
  Instant full_slice_at_ = kLongAgo;
  Instant due_ = kNever;
};

}  // namespace tessera::transfer
