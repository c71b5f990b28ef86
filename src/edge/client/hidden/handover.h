// When a pool's block leaves from a hidden address, and what the pool is told of it.
//
// Sending a block from there may expose the address, so the public client goes first. The block is
// handed to one more hidden client, which must have a way to a relay, only if it has no result and
// - none of the clients that hold it has a way, kPatience after the last one got it, or as soon as
//   word of the public one's blind pushes is overdue, which on a wide uplink is after 1 s. No
//   word is due of a block whose parent is not out, or that has been delivered. Nothing
//   can shorten that wait, since a way out may open during it (journal/hidden-at-once.md); or
// - kPatience has passed, and kLongPatience since it was submitted and since the public client last
//   delivered it or an earlier block. So a path that drops only large blocks, or a neighbour that
//   lies about passing one on, cannot lose it.
// A client that may be about to hear that the block is out is first given as long to catch up, and
// a block waits while its ancestors get on by the ways that it has.
// An address that is exposed already is tried before others, and without the first wait.
//
// One that is not is *spared* while another way may do:
// - Takers acknowledge the block, or an earlier one, at a rate that finishes it in half of its
//   timeout. That is as long as a way may take, so a trickle or a liar cannot lose it.
// - Both waits begin anew after an *outage*, in which no client had a way. Lines come back in any
//   order, and a host that stood still has tried none.
// - It has heard nothing for kLately. An outage may have begun, of which it knows last.
//
// A block can get out one way, with no answer, and asking for its receipts would show whose it is.
// So it counts as saved once two relays are known to have held it since it was submitted:
// - the relay holds it, and has answered a poll that was sent since, from any address; or
// - its announcement of it was signed since, by this host's clock and by the relays' (see
//   RelayClocks), and the client that it came to is fresh.
// A descendant stands for it only if the block itself has just been announced, or has come,
// as a new one. An older one may lie below the relay's snapshot, or be damaged. Beyond the fork
// window, the relay must also have said since that it keeps the block.
// Other announcements may be of any age, and prove no more than that it has got out. That goes
// also for those which a hidden client heard within kLongPatience before the submission.
// - after one announcement, only kLongPatience applies;
// - after two, or once a hidden client has it, it exposes no address, even if it ends unsaved.
//   That ends once all relays in reach have lacked it for kLongPatience: they have less work, or
//   name all their branches and it is on none. It also ends if for that long only one relay has
//   stood for it, and another that has as much work lacks it. One with less work is offered it by
//   any client that has it, so a hidden one shows nothing by doing that. A lack may be heard of
//   late, so all of that wait but kPatience counts from when a relay last stood for the block.
// If a block is out and kPatience brings no second holder, the pool is told that it is not
// confirmed.
//
// A block that is not known to be the pool's exposes an address only while one of its own may build
// on it. Otherwise it is *kept in*, and the operator is told.
// Nor does a block expose an address by which it would get no further:
// - two relays say that they have it and withhold it, as a race's loser;
// - each relay that the address could reach has told one that holds the block that it needs no more
//   of it. One that no relay hears counts only if the address knows the block's parent, as it would
//   from there;
// - it has been tried by way of neighbours, or from an exposed address, and either no neighbour
//   would take it, or two relays need no more of it and the address knows of no further one; or
// - it is of a deep fork with too little work (see SubmittedBranches).
#pragma once

#include <list>
#include <map>
#include <set>
#include <span>

#include "client/client.h"
#include "client/hidden/submitted_branches.h"
#include "client/relays/relay_clocks.h"

namespace tessera::client {

class Handover {
 public:
  // A lost offer, its repeat through neighbours and the announcement that follows fit in this.
  static constexpr Duration kPatience = 3s;
  // So does a whole 1.5 MB block on an uplink of 2 Mbit/s in this.
  static constexpr Duration kLongPatience = 7s;
  // A node hears something every second, and a way lasts 2.4 s or more after its line has gone.
  static constexpr Duration kLately = 2s;
  // Without headway between them. A line that comes and goes must not keep a block in.
  static constexpr int kMostOutages = 2;
  // A bridge submits a node's block again within this time after it has timed out.
  static constexpr Duration kResubmitTime = 45s;

  // Client 0 is the public one.
  struct Way {
    const Client* client = nullptr;
    bool works = false;
    bool exposed = false;
    Instant heard = kLongAgo;  // when its last datagram came
  };
  struct Step {
    size_t client = 0;
    ledger::BlockPtr block;
    SubmitOptions options;
  };

  // It tells the listener of each delivery and result, once.
  explicit Handover(Listener& listener) : listener_(listener) {}

  // The caller gives it to client 0. `came` if a hidden client has it already.
  // `is_new` unless the pool knows its header and one with more work.
  void submit(ledger::BlockPtr block, SubmitOptions options, bool came, bool is_new, Instant now,
              WallTime wall);
  // Whether this block is the pool's, whatever its submissions say.
  void claim(const ledger::Hash& block, bool is_pools);
  // Whether any client has a way, also while no block is open.
  void set_connected(bool connected, Instant now);
  void on_delivered(const ledger::Hash& block, Instant now);
  void on_withheld(const ledger::Hash& block, wire::RelayId relay);
  void on_submitted(size_t client, const SubmitResult& result, Instant now);
  void on_announcement(size_t client, const wire::Announcement& announcement, Instant now);
  // A hidden client has it, on a relay's word.
  void on_block(size_t client, const ledger::Entry& block);
  // Takes note of what the relays that answer this client hold. `own` is the public one.
  void review(size_t index, const Client& client, const Client& own, Instant now);

  // One that would have left from a hidden address, if it were known to be the pool's.
  std::optional<ledger::Hash> kept_in(const ledger::HeaderTree& known, Instant now) const;
  bool idle() const { return open_.empty(); }
  // A block that the caller must now give to that client. `ways` is by client.
  std::optional<Step> next(std::span<const Way> ways, Instant now);
  // A block that has its result after a handover, and the clients that still offer it. Without a
  // handover the public client's offers go on, since its silence would tell of news from elsewhere.
  std::optional<std::pair<ledger::Hash, std::vector<size_t>>> next_to_withdraw();
  // Tells the public client which of its blocks are out, and the pool which stay unconfirmed.
  void tell_of_blocks_out(Client& own, Instant now);
  // Changes of `ways` come with the clients' own deadlines.
  Instant deadline(Instant now) const;

 private:
  struct Open {
    ledger::BlockPtr block;
    SubmitOptions options;
    Instant submitted;
    Instant handed;
    WallTime submitted_wall;
    Instant moved_up = kLongAgo;  // The public client delivered it, or an earlier one.
    std::vector<size_t> tried{0};
    std::vector<size_t> waiting{0};  // for their results, which come even after `ended`
    Instant way_found = kNever;      // since when a client that it has not tried has had one
    Instant word_due = kNever;       // of the public client's blind pushes
    Instant doubt_at = kNever;       // when the pool is told that it is out, and not confirmed
    Instant vouched = submitted;     // when a relay last stood for it
    Instant resumed = kLongAgo;      // when the last outage that counts ended
    Instant headway_until = kLongAgo;
    std::map<size_t, size_t> taken;  // bytes, by client
    int outages = 0;
    Instant lacked_since = kNever;       // by all relays in reach, although one has stood for it
    std::set<wire::RelayId> announcers;  // of it, or of a descendant
    std::vector<wire::RelayId> holders;
    std::set<wire::RelayId> withholders;
    bool came = false;     // before it was submitted, or to a client that was not given it
    bool is_new = false;   // to the pool, when it was submitted
    bool recent = false;   // A descendant may stand for it.
    bool was_due = false;  // for a handover. A way that comes and goes then gets no new time.
    bool delivered = false;
    bool doubted = false;
    bool ended = false;
    bool withdrawn = false;

    bool is_out() const { return announcers.size() >= 2 || came; }
  };
  struct Heard {
    wire::Announcement word;
    Instant at;
  };
  using Held = std::map<wire::RelayId, const wire::Holdings*>;

  void add_holder(Open& open, wire::RelayId relay, Instant now);
  void let_descendants_wait(const Open& open, Instant now);
  Held held_in_reach(size_t index, const Client& client, Instant now) const;
  std::set<wire::RelayId> unheard_by(const std::set<wire::RelayId>& relays) const;
  void note_headway(std::span<const Way> ways, Instant now);
  void note_lack(Open& open, std::span<const Way> ways, Instant now) const;
  bool is_for_the_pool(const Open& open, const Client& hidden) const;
  bool may_get_further(const Open& open, std::span<const Way> ways, size_t index,
                       Instant now) const;
  bool is_worth_an_address(const Open& open, std::span<const Way> ways, size_t index,
                           Instant now) const;
  static Instant caught_up_at(const Open& open);
  static Instant lost_at(const Open& open);
  static Instant stranded_at(const Open& open) {
    return std::min(open.handed + kPatience, open.tried.size() == 1 ? open.word_due : kNever);
  }
  static Instant stalls_at(const Open& open) {
    return std::max(open.handed + kPatience,
                    std::max(open.submitted, open.moved_up) + kLongPatience);
  }
  static Instant spared_until(const Open& open, bool stranded) {
    return std::max(open.headway_until, open.resumed + (stranded ? kPatience : kLongPatience));
  }

  Listener& listener_;
  RelayClocks clocks_;
  SubmittedBranches branches_;
  std::map<ledger::Hash, Instant> kept_in_;  // until when
  // The newest first.
  boost::circular_buffer_space_optimized<std::pair<ledger::Hash, bool>> claims_{wire::kForkWindow};
  Instant connected_since_ = kNever;
  std::map<std::pair<size_t, wire::RelayId>, Heard> heard_;  // the last, by client and relay
  std::list<Open> open_;                                     // the oldest first
};

}  // namespace tessera::client
