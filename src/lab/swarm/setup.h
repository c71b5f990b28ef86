// What a swarm is made of, and what it reports.
#pragma once

#include <filesystem>
#include <functional>

#include "client/client.h"
#include "model/delivery_trace.h"
#include "swarm/middleman.h"
#include "swarm/venue.h"

namespace tessera::swarm {

// A client's index in Setup::clients. Likewise a relay is known by its index in the roster.
using ClientId = uint32_t;

// The link between one client and everyone else. Its local addresses share it.
struct LinkSpec {
  std::vector<Duration> rtt;  // by relay, half in each direction; empty: none
  double loss = 0;            // from 0 to 1, for each datagram and direction
  double downlink_mbit = 0;   // of IP packets, behind a queue of 100 ms; 0: no cap
  double uplink_mbit = 0;
  uint32_t mtu = 0;                 // larger IP packets vanish; 0: no limit
  uint64_t reachable = UINT64_MAX;  // bit I: there is a path to relay I
};

// How far a server is into its day when the run begins, and what it has sent so far.
struct DaySoFar {
  Duration gone{};
  uint64_t served_bytes = 0;
};

struct ClientSpec {
  // Its local addresses; the swarm picks the ports. Clients may share an address, as behind a NAT.
  std::vector<wire::Endpoint> addresses;
  LinkSpec link;
  double known_tx = 0;  // from 0 to 1: the chance that it holds any one transaction of a block
  std::optional<wire::SecretKey> pool_key;
  std::optional<double> serves_mbit;  // it serves its neighbours, at up to this rate
  MakeMiddleman middleman;            // may be empty; if not, the client is never a process
  bool joins_later = false;           // it does nothing until Swarm::join()
  bool knows_prefix = true;           // else it starts with no headers and no memory
  std::optional<DaySoFar> day{};      // With it, the client is never a process.
  // Of a pool. They follow `addresses`, and share their link.
  std::vector<wire::Endpoint> hidden_addresses;
  // Another host runs it. It is here only as a neighbour, and needs fixed ports.
  bool elsewhere = false;
  // If any, all the ports that it opens, in turn: for locals(), then for `addresses` at each
  // rebind.
  std::vector<wire::Endpoint> fixed_ports;

  // Its addresses, then the hidden ones, or that of its serving port.
  std::vector<wire::Endpoint> locals() const {
    std::vector<wire::Endpoint> all = addresses;
    all.insert(all.end(), hidden_addresses.begin(), hidden_addresses.end());
    if (serves_mbit) all.push_back(addresses[0]);
    return all;
  }
};

struct Setup {
  uint64_t seed = 0;
  wire::RosterPtr roster;
  std::vector<ClientSpec> clients;
  // The round trip between two clients. Any thread may call it. Default: none.
  std::function<Duration(ClientId, ClientId)> rtt_between;
  // Every client starts with these headers, and the last of them as its tip.
  std::vector<ledger::Header> prefix;
  // What mempools hold besides their share of each block. Needed only if a known_tx is above 0.
  std::vector<ledger::TxPtr> other_transactions;
  // Must be set if Fate::replay or Cut::replay will be used: links then keep old datagrams.
  bool remember_traffic = false;
  double ports_mbit = 0;  // of all relays together; 0: not known
  unsigned threads = 0;   // the most for the nodes, and again for the pools; 0: half of the cores

  // This many nodes, spread over the list, are `tessera-client follow` processes; all nodes if
  // there are fewer. Pools never are.
  uint32_t processes = 0;
  // Each process gets a network namespace, in which it can reach neighbours and serve. That takes
  // CAP_SYS_ADMIN, and addresses in 10.0.0.0/8. Otherwise processes talk to the relays alone.
  bool process_namespaces = false;
  std::filesystem::path client_program;
  std::filesystem::path directory;  // for their rosters, state and logs

  Venue* venue = &this_host();  // A virtual one can have no processes.
  // Gives a thread its ports, in place of the venue's. They must outlast the swarm.
  std::function<Ports&(PacketPool&)> make_ports;
};

enum class Direction : uint8_t { from_client, to_client };

// Called from several threads at once, for every train of datagrams. What one client sends another
// is asked about once, as it comes to the receiver. Addresses are numbered as by routing::Hijack,
// so a hidden one has another number once a block has left from it.
using Fates = std::function<Fate(ClientId client, uint32_t address, Peer, Direction)>;

// Two fractions from 0 to 1. Called from several threads at once.
using PartOfBlock = std::function<std::pair<double, double>(ClientId pool)>;

enum class Cut : uint8_t {
  none,
  drop,
  replay,  // and whatever the client sends is answered with that relay's old announcements
};

struct Record {
  enum class Kind : uint8_t {
    submit,             // client, block
    saved,              // client, block, receipts
    unsaved,            // client, block, reason: the submission was rejected or timed out
    announce,           // relay, block, work, time_ms, seq: once, when a client first sees it
    have,               // client, block; and arrival, unless it is a process
    tip,                // client, block, work
    status,             // client, status
    neighbours,         // client, servers, ports: all that it now knows, in this swarm and outside
    serves,             // client, ports: its serving port
    roster,             // client, seq: the serial that it has taken
    hidden_neighbours,  // as `neighbours`, for the hidden address number `seq`
    left_hidden,        // client, seq, block
    exposed,            // client, reason
    hold,               // client, reason: as client::Risk has it
  };
  Kind kind = Kind::have;
  Instant at;  // read when it happened
  ClientId client = 0;
  ledger::Hash block;
  ledger::Work work;
  client::Status status = client::Status::stale;
  wire::RelayId relay = 0;
  int64_t time_ms = 0;
  uint64_t seq = 0;
  std::optional<model::Arrival> arrival;
  std::vector<wire::RelayId> receipts;
  std::vector<ClientId> servers;
  std::vector<wire::Endpoint> ports;
  std::string reason;
};

// Totals since the start.
struct Counters {
  uint64_t datagrams_in = 0;         // from relays, before the links
  uint64_t bytes_in = 0;             // their UDP payloads
  uint64_t datagrams_out = 0;        // to relays
  uint64_t neighbour_datagrams = 0;  // from clients to each other, before the links
  uint64_t neighbour_bytes = 0;
  std::array<uint64_t, wire::kToClient> sends{};  // trains from clients to anyone, by wire::Type
  uint64_t lost = 0;                              // to a link's loss or MTU, a cut or a hijack
  uint64_t queue_drops = 0;                       // to a link's full queue
  uint64_t socket_drops = 0;    // to the swarm's own full sockets: no part of any scenario
  uint64_t compared_bytes = 0;  // received, and compared with the true ones
  uint64_t private_copies = 0;  // parts that differed or were unknown, and were checked in full
  client::Counters clients;     // summed over the clients that are not processes
  Duration cpu{};               // of the swarm's threads
};

// How long after it was due the swarm did something: it delivered or sent a datagram, or ran a
// timer. Lag only ever adds to the times that are measured.
struct Lag {
  Duration median{};
  Duration p99{};
  Duration worst{};
  Duration worst_own{};  // without the time that clients' code took: see LagMeter
};

}  // namespace tessera::swarm
