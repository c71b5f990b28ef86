// A client's connections to serving clients' TCP ports.
//
// A *tunnel* keeps a connection to one server: a named one for good, or whichever listed one the
// Fallback chooses. After a failure it waits, twice as long in each round of its servers, until a
// connection has lasted. Each connection is a new neighbour to the client, in the place of that
// tunnel's last.
//
// A proxy may need half a minute for one attempt, and asks a silent server ever more rarely. So
// further attempts begin meanwhile. The first to connect is taken, and only the oldest can fail the
// tunnel, since a proxy may refuse the others for their number.
//
// A connection whose line or address has gone says nothing. So one that falls silent while the
// client has no way is dialled again, with another line first, and yields if that is the quicker.
// One whose line is slow yields to one by a better line (see Lines).
//
// Under heavy loss one connection carries too little (see Stalls). Further tunnels then *help*, by
// connecting to the same server. They end with the download, the stalls or that connection.
#pragma once

#include <set>

#include "tcp/dial.h"
#include "tcp/fallback.h"
#include "tcp/lines.h"
#include "tcp/stalls.h"

namespace tessera::tcp {

class Tunnels {
 public:
  // What has become of a connection.
  struct Change {
    wire::Endpoint stand_in;
    bool ended = false;
  };

  // It knows no listed server until set_listed(), and no address of its own until set_sources().
  Tunnels(const Options& options, Instant now);

  // As for a Dial. Attempts begin anew, and connections of a family that is no longer among them
  // end.
  void set_sources(std::vector<wire::Endpoint> from, bool ends_rests = false);
  void set_listed(std::span<const wire::HostPort> listed);
  bool is_listed(const wire::Endpoint& stand_in) const;
  // Since its sources or the list have changed, or it was last so at set_sources().
  bool all_have_failed() const { return !failed_.empty() && failed_.size() >= servers_; }
  std::vector<TunnelView> views() const;
  // The bytes of bulk that listed servers have carried, in both directions.
  uint64_t listed_bulk() const { return listed_bulk_; }

  void watch(Polled& polled);
  std::vector<Change> receive(const Polled& polled, Instant now, const Take& take);
  void send_train(const wire::Endpoint& stand_in, ByteView train, size_t stride);
  // Call it at least once a second.
  void flush(Instant now);
  // Bytes that the client lacked have come.
  void on_progress(Instant now);
  // Chooses and dials. Returns when it must be called again.
  Instant advance(Fallback::Way way, bool fresh, bool in_want,
                  const std::optional<wire::Endpoint>& guide, Instant now);

 private:
  struct Tunnel {
    std::optional<wire::HostPort> server;
    wire::Endpoint stand_in{};
    std::vector<Dial> dials;
    std::optional<Connection> connection;
    Lines::Standing standing;
    Lines lines;
    Stalls stalls;
    bool helps = false;
    bool moves = false;  // Its attempt is by a better line.
    bool told = false;   // The client takes `stand_in` for connected.
    Fallback::Record record;
    std::string failure;
    size_t servers = 1;  // that it goes round
    // Since a connection has lasted.
    size_t failures = 0;
    std::set<std::string> logged;
    Instant dial_at = kLongAgo;
    Instant further_dial_at = kNever;

    Instant next_dial() const { return dials.empty() ? dial_at : further_dial_at; }
    std::optional<Dial::Outcome> take_outcome();
    void fail(std::string cause, Instant now);
    void turn_to(const std::optional<wire::HostPort>& next);
  };

  void direct_helpers(Instant now);

  std::optional<Proxy> proxy_;
  std::vector<wire::Endpoint> from_;
  std::deque<Tunnel> tunnels_;  // The first Fallback::kPlaces are for listed servers.
  Fallback fallback_;
  size_t servers_ = 0;  // named or listed
  std::set<std::string> failed_;
  uint64_t listed_bulk_ = 0;
  std::optional<wire::HostPort> helped_;
  Instant stalled_ = kLongAgo;
  Instant helped_until_ = kLongAgo;
};

}  // namespace tessera::tcp
