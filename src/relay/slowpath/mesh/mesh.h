// A relay's links to the other relays: who is heard, what they hold, and what they last announced.
//
// A peer is heard while it echoes a recent stamp, which takes both directions and which no replay
// can fake. Replies go only to hosts that the roster lists, or did in a signed edition.
#pragma once

#include "slowpath/context.h"
#include "slowpath/intake/inventory.h"
#include "slowpath/mesh/hearsay.h"
#include "slowpath/mesh/loss_meter.h"
#include "slowpath/mesh/path_race.h"
#include "slowpath/mesh/trickle.h"
#include "transfer/gossip.h"
#include "transfer/tracking/tracker.h"
#include "wire/stamps.h"

namespace tessera::slowpath {

struct Peer {
  wire::RelayId id = 0;
  std::vector<wire::Path> paths;
  // The last of those, if the peer's heartbeats came from a port that the roster does not list.
  std::optional<wire::Path> translated;
  transfer::SourcePtr source;  // on the path that last worked; usable while it is heard
  PathRace race;
  Instant path_won = kLongAgo;
  transfer::GossipSender gossip{32};

  Instant echoed = kLongAgo;   // when the latest stamp that it has echoed was made
  Instant fetched = kLongAgo;  // It asked about any block or header, or gained a block.
  uint64_t stamp = 0;          // its latest
  Instant stamp_arrived = kLongAgo;
  uint8_t last_tag = 0;        // of its heartbeats, which tells its paths apart
  uint8_t steady_tag = 0;      // the last that came twice running
  uint64_t session_heard = 0;  // See peer_session.h.
  bool has_pass = false;       // Its latest heartbeat had one, so all that it sends now has.
  Instant beat_sent = kLongAgo;
  wire::Holdings holdings;
  Trickle trickle;
  Instant ahead_since = kNever;  // by that
  // Its latest of each holder, and when that arrived.
  std::map<wire::RelayId, std::pair<Hearsay, Instant>> hearsay;
  Bytes announcement;  // its highest, kept in case it forgets
  uint64_t edition = 0;
  struct Clock {
    uint64_t seq = 0;
    WallTime time{};
    Instant read;

    WallTime at(Instant now) const { return time + (now - read) / 1ms * 1ms; }
  } clock;  // as of its latest announcement
  std::optional<wire::About> about;
  Instant about_due = kLongAgo;

  bool heard() const { return source->usable; }
  // Whether its echoes have stopped, though it may still count as heard.
  bool falters(Instant now) const;
  // A NAT that still has an entry from before the peer's restart gives it another port, and this
  // relay's own heartbeats keep that entry alive. So that port is tried too, if its host is listed.
  void try_port_of(const wire::Path& from);
  wire::Channel& channel() const { return source->channel; }
  // Calls `send` with the channel on the path in use or, if that falters, on each in turn.
  void on_likely_paths(Instant now, const auto& send) const {
    const wire::Path in_use = channel().path;
    for (size_t i = 0; i < paths.size(); ++i) {
      if (!falters(now) && paths[i] != in_use) continue;
      channel().path = paths[i];
      send(i);
    }
    channel().path = in_use;
  }
};

class Mesh {
 public:
  Mesh(Context& context, const Inventory& inventory, transfer::Tracker& tracker);

  // Follows the roster and the keys.
  void reload();

  std::map<wire::RelayId, Peer>& peers() { return peers_; }
  const std::map<wire::RelayId, Peer>& peers() const { return peers_; }
  LossMeter& meter() { return meter_; }
  size_t peers_heard() const { return std::popcount(heard_mask_) - 1; }
  uint64_t heard_mask() const { return heard_mask_; }
  // Those that the relay says it hears. Stray heartbeats make up no half while two peers may hide a
  // block, as when its own port overflows.
  uint64_t announced_mask() const { return announced_mask_; }

  // Of the peers that are heard, those whose heartbeat is missing. One alone does not count.
  double overdue_share(Instant now) const;
  void on_heartbeat(Peer& peer, const wire::Heartbeat& heartbeat, const wire::Envelope& envelope,
                    const wire::Path& from, Instant arrived);
  static void on_hearsay(Peer& peer, const Hearsay& hearsay, Instant arrived);
  static void on_path_probe(Peer& peer, const wire::PathProbe& probe, const wire::Path& from);
  void on_tally_answer(Peer& peer, const wire::TallyAnswer& answer, Instant arrived);
  void on_path_echo(Peer& peer, const wire::PathEcho& echo, Instant arrived) const {
    peer.race.on_echo(echo, stamps_, arrived);
  }
  // Whether a datagram with this pass was sealed so long ago that its seal may be forgotten.
  bool is_old(const Peer& peer, wire::Pass pass, Instant now) const;
  // Only an announcement that is newer than all before it shows the peer as it is now.
  static void read_if_new(Peer& peer, const wire::Notice& notice, Instant arrived);
  // The median of the relays' clocks, if that is ahead of this one's by less than two hours. A
  // relay whose clock is slow so takes each block that the others do, and no minority can move it.
  WallTime block_clock(Instant now) const;
  static void on_notice(Peer& peer, const wire::Notice& notice);
  // This relay's own announcement, for the peers to remember.
  void on_announced(ByteView signed_announcement, uint64_t edition);

  Instant advance(Instant now);

 private:
  void beat(Peer& peer, Instant now);
  std::vector<Hearsay> faint_holders(Instant now) const;
  void tell(std::span<const Hearsay> all);
  void answer_in(Peer& peer, uint64_t session) const;
  Instant choose_path(Peer& peer, bool beats, Instant now);
  void audit(Peer& peer, Instant now);
  // This relay, and the peers that have echoed a stamp of that instant or later.
  uint64_t heard_since(Instant sent) const;
  void update_heard(Instant now);

  Context& context_;
  const Inventory& inventory_;
  transfer::Tracker& tracker_;
  LossMeter meter_{context_.mesh, context_.port};
  wire::Stamps stamps_;
  std::map<wire::RelayId, Peer> peers_;
  uint64_t heard_mask_ = uint64_t{1} << context_.identity.id;
  uint64_t announced_mask_ = heard_mask_;
  Instant rejoined_ = kNever;
  transfer::Pacer beats_{50};  // a second
  transfer::Pacer gossip_{context_.port.rate()};
  Instant beat_at_ = kLongAgo;
  uint64_t told_inventory_ = 0;
  size_t hearsay_rounds_ = 0;
  Bytes announcement_;
  uint64_t edition_ = 0;
};

}  // namespace tessera::slowpath
