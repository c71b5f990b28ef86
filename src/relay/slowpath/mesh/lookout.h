// Joins the operator's overview (overview/overview.h) to the slow path: it passes in what the relay
// sees, carries news and records over the mesh, and has the host keep the record.
//
// A relay that has started, or that hears a peer again, fetches a peer's record. It does so once
// more when its own watch is long enough to judge by, for what happened in between.
#pragma once

#include <boost/circular_buffer.hpp>

#include "overview/overview.h"
#include "overview/record_exchange.h"
#include "slowpath/mesh/mesh.h"
#include "wire/carried.h"

namespace tessera::slowpath {

class Lookout {
 public:
  Lookout(Context& context, Mesh& mesh, Instant now);

  overview::Overview& overview() { return overview_; }

  // It sees every authentic datagram of a client. True for a report or a call, which it has taken.
  bool from_client(const wire::Sealed& sealed, const fastpath::Sender& sender,
                   const wire::Delivery& delivery, Instant now);
  // False for any message but its own.
  bool from_peer(Peer& peer, const wire::Sealed& sealed, Instant now);
  void on_download_ended(const transfer::Download& download);
  // It is new, and the relay has resynced. `pool` is empty if none offered it here.
  void on_accepted(const ledger::Entry& entry, size_t bytes, const overview::Origin& origin,
                   Instant now);

  // Call it after the announcer. It fills in the port and the uptime. Work that takes milliseconds
  // waits while the relay is `busy` with a block.
  Instant advance(overview::Vitals vitals, bool busy, Instant now);

 private:
  // The subscriptions from one socket, since its last report.
  struct Renewals {
    Instant last;
    uint32_t regular = 0;  // in a row
  };
  struct Fetch {
    wire::RelayId peer = 0;
    Instant at;
    bool again = true;
    std::optional<overview::RecordFetch> pieces;
  };

  bool renews_without_reports(uint64_t socket, bool carried, Instant now);
  template <class Message>
  void tell_peers(const Message& message);
  void on_call(const wire::Call& call, Instant now);
  void on_reach(uint64_t tag, const wire::Reach& reach, Instant now);
  void on_news(const Peer& peer, const overview::News& news, Instant sent);
  void restore(Instant now);
  void measure_ports(overview::Vitals& vitals, Instant now);
  void keep(Instant now);
  Instant advance_fetch(Instant now);

  Context& context_;
  Mesh& mesh_;
  overview::Overview overview_;
  Instant started_;
  Instant ticked_ = kLongAgo;

  boost::unordered_flat_map<uint64_t, Renewals> renewals_;
  boost::unordered_flat_map<uint64_t, Instant> reported_;  // when last, by session
  boost::circular_buffer<std::pair<ledger::Hash, overview::Passage>> given_{256};
  std::vector<overview::Block> unannounced_;
  overview::CallsNews calls_;    // to be told
  overview::ReachNews reaches_;  // likewise
  // The least that this relay or a peer has had while it was up to date.
  std::optional<ledger::Height> height_at_start_;

  struct PortMeter {
    uint64_t bytes = UINT64_MAX;
    double load = 0;
  };
  std::map<std::string, PortMeter> ports_;  // by front
  bool told_of_drain_ = false;

  overview::RecordGiver giver_;
  std::optional<Fetch> fetch_;
  Instant keep_at_;
  uint64_t changes_kept_ = 0;
};

}  // namespace tessera::slowpath
