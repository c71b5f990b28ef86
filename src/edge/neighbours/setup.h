// What dealing with neighbours needs from the rest of a client.
#pragma once

#include "transfer/tracking/lowest_block.h"
#include "transfer/tracking/tracker.h"
#include "wire/by_stream.h"
#include "wire/checkpoint.h"
#include "wire/entropy.h"
#include "wire/neighbour_messages.h"
#include "wire/ways.h"

namespace tessera::neighbours {

// Headers, parents first.
using BranchPtr = std::shared_ptr<const std::vector<ledger::Header>>;

struct RelayPath {
  wire::RelayId relay = 0;
  transfer::Source* source = nullptr;
};

// Where a datagram that is being carried goes next.
struct Hop {
  wire::Path path;
  bool is_relay = false;
};

// The best tip of the relays that a client can reach, directly or through neighbours.
struct RelaysTip {
  ledger::Work work;
  // Its entry or its parent's. Null if the tree has neither.
  const ledger::Entry* entry = nullptr;
};

// The relays that answer directly.
struct Reach {
  bool all = true;       // of the roster
  bool all_have = true;  // at some time
  bool hear_all = true;  // Each of them does.
};

class Host {
 public:
  virtual ~Host() = default;

  // The paths on which a relay answers and advertises, the best first.
  virtual std::vector<RelayPath> relay_paths(Instant now) const = 0;
  // The question may wait for that path's next poll.
  virtual void ask_at_leisure(const RelayPath& path, uint64_t nonce, Instant /*now*/) {
    path.source->channel.send(wire::AskNeighbours{nonce});
  }
  // Toward that relay's addresses of this family. Nothing if the roster has none.
  virtual std::optional<Hop> hop_toward(const wire::CarriedHead& head, const wire::Endpoint& sender,
                                        Instant now) = 0;
  virtual wire::Ways ways() const = 0;
  // The neighbours that answer, or those that do not and can be sent to all the same.
  virtual std::vector<wire::Path> neighbour_paths(bool answering) const = 0;
  // From then on, unless it answers again, no relay that hears half of the roster is in reach.
  virtual Instant direct_until() const = 0;
  // Whether or not the relays answer, a block is not getting saved by way of them.
  virtual bool upload_stalled(Instant now) const = 0;
  // An attestation or a block is overdue, or a submitted block is not getting to any relay.
  virtual bool is_in_want(Instant now) const = 0;
  virtual const ledger::Entry& tip() const = 0;
  virtual const wire::Certificate& certificate() const = 0;
  virtual bool lacks(const ledger::Entry& entry) const = 0;
  // A relay has stood for it, and the client has had it or is not owed it.
  virtual bool is_done_with(const ledger::Entry& entry) const = 0;
  // The client's own, if it has no word of theirs.
  virtual RelaysTip relays_tip() const = 0;
  virtual Reach reach() const = 0;

  // Both are validly signed. The first came by way of a neighbour; the second was signed after
  // `asked`.
  virtual void on_forwarded(const wire::Announcement& announcement, Instant now) = 0;
  virtual void on_attested(const wire::Attestation& attestation, Instant asked, Instant now) = 0;

  // A neighbour's block, whose work and bytes are checked, is to go on toward the relays.
  // `branch` is for those who defer it as a deep fork, and may be null.
  virtual void carry(const transfer::PreparedBlockPtr& block, BranchPtr branch, Instant now) = 0;
  virtual void stop_carrying(const ledger::Hash& block) = 0;
  // A relay or the next neighbour has said that it has it, or its carrying has ended.
  virtual bool has_handed_on(const ledger::Hash& block) const = 0;
  // It is being carried to one that has not rejected it, and may still accept it.
  virtual bool may_yet_be_taken(const ledger::Hash& block, Instant now) const = 0;
  // A neighbour needs headers below the tree's root: those above this height, if that is known.
  virtual void reach_back(std::optional<ledger::Height> height) = 0;
  // Where the relays' blocks begin. The first call starts asking.
  virtual std::optional<transfer::LowestBlock> lowest_block() = 0;
};

// Everything referred to must outlive what is set up with it.
struct Setup {
  const wire::RosterPtr& roster;
  // The bound addresses. Neighbours hear from the first of their family while that serves (see
  // Lines), and from a pool only from one, so that they cannot learn an unlisted one.
  const std::vector<wire::Endpoint>& locals;
  bool pool = false;
  wire::Outbox& outbox;
  wire::Entropy& entropy;
  transfer::Assembler& assembler;
  std::shared_ptr<transfer::Line> downlink;
  const ledger::HeaderTree& tree;
  transfer::Fetcher& fetcher;
  transfer::Tracker& tracker;
  Host& host;
  uint16_t pools_local = 0;
  // The pool notes servers of its other family, and says nothing to them.
  bool keeps_reserve = false;

  std::optional<uint16_t> local_for(const wire::Endpoint& remote) const {
    if (is_stand_in(remote)) return 0;
    for (size_t local = 0; local < locals.size(); ++local) {
      if (pool && local != pools_local) continue;
      if (is_ipv4(locals[local]) == is_ipv4(remote)) return static_cast<uint16_t>(local);
    }
    return std::nullopt;
  }
  // Whether a relay sees on this path the address that neighbours do. That is the first line which
  // is among the `working` paths.
  bool is_shown(const wire::Path& path, std::span<const RelayPath> working) const {
    if (pool) return keeps_reserve || local_for(path.remote) == path.local;
    return std::ranges::none_of(working, [&](const RelayPath& each) {
      const wire::Path& other = each.source->channel.path;
      return is_ipv4(other.remote) == is_ipv4(path.remote) && other.local < path.local;
    });
  }
};

}  // namespace tessera::neighbours
