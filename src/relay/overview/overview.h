// One relay's view of the whole network, for its operator: who has lost the relays, and how each
// block fared. Nothing in the protocol acts on it, but for mining.h.
//
// Each relay passes on to all its peers what it sees at first hand, and each draws its own
// conclusions from all of that. So there is no leader, and nothing is summed twice. With 70,000
// clients that is 7 Mbit/s into each relay, however many relays there are. Relays believe each
// other.
//
// It does no I/O and reads no clock.
#pragma once

#include "overview/block_log.h"
#include "overview/incidents.h"
#include "overview/mining.h"
#include "overview/paths.h"

namespace tessera::overview {

class Overview {
 public:
  static constexpr Duration kTick = 1s;
  // Sends to every peer.
  using Broadcast = std::function<void(const News&)>;

  // `seed` is new at every start.
  Overview(wire::RelayId id, wire::RosterPtr roster, uint64_t seed, Broadcast broadcast);
  Overview(const Overview&) = delete;

  void set_roster(wire::RosterPtr roster);
  void set_map(std::shared_ptr<const directory::AsMap> map) { census_.set_map(std::move(map)); }
  void set_pool_percent(PoolPercent shares) {
    mining_.set_stated(shares);
    stated_shares_ = std::move(shares);
  }

  // What this relay sees. The report's tag is revealed, and `pool` is empty for a node.
  void on_report(const wire::Report& report, wire::Network network, std::string_view pool,
                 Instant now);
  // One that has come to that relay, which may be this one. False if its client is not known.
  bool on_call(const wire::Call& call, wire::RelayId relay, Instant at) {
    return blame_.on_call(call, relay, at);
  }
  // `block` has this relay's passage, and nothing of clients.
  void on_passage(const Block& block);
  // `sent` is when it left the peer.
  void on_news(wire::RelayId from, const News& news, Instant sent);
  void on_fronts(wire::RelayId from, const FrontsNews& news, Instant sent) {
    witnesses_.on_fronts(from, news, sent);
  }
  // Call it every kTick.
  void tick(const Vitals& vitals, Instant now);
  // Adds what a record knows better, be it a peer's or this relay's from before a restart.
  void merge(const Record& record);

  // The incidents that have begun or ended since the last call.
  std::vector<Incident> take_changes() { return std::exchange(changes_, {}); }
  // It grows with each such change.
  uint64_t changes() const { return change_count_; }

  enum class Part : uint8_t {
    all,       // for a disk or a peer
    findings,  // blocks, incidents, and the clients whose reports are missed
    prefixes,  // only `groups`, led by the relays' own
  };
  Record record(Part part, Instant now, WallTime wall) const;
  const Census& census() const { return census_; }
  const Witnesses& witnesses() const { return witnesses_; }
  const Incidents& incidents() const { return incidents_; }
  const BlockLog& blocks() const { return blocks_; }
  Paths& paths() { return paths_; }
  const Paths& paths() const { return paths_; }
  Mining& mining() { return mining_; }
  const Mining& mining() const { return mining_; }
  // Reports of clients for which the census had no room.
  uint64_t uncounted() const { return uncounted_; }
  void check() const;

 private:
  std::string_view pool_named(PoolMark mark) const;
  bool take(const Sighting& sighting, wire::RelayId witness, Instant at);
  // It knows that this one has not left unheard. No other is in its record.
  bool answers_for(const Client& client) const;
  std::vector<const Client*> overdue_clients() const;
  void send_news(Instant now);

  wire::RelayId id_;
  wire::RosterPtr roster_;
  std::map<PoolMark, std::string_view> pools_;
  PoolPercent stated_shares_;
  Broadcast broadcast_;

  Census census_;
  Witnesses witnesses_;
  Blame blame_{census_, witnesses_};
  Paths paths_{census_, witnesses_};
  BlockLog blocks_;
  Incidents incidents_;
  Mining mining_;
  std::vector<Incident> changes_;
  uint64_t change_count_ = 0;
  uint64_t uncounted_ = 0;

  News news_;                     // the next, without passages and ages
  std::vector<Instant> sighted_;  // for each of its sightings
  size_t news_bytes_ = 0;         // of those
  std::vector<Block> passages_;   // to be told
  std::vector<Block> repeats_;    // to be told once more, at the next tick
};

}  // namespace tessera::overview
