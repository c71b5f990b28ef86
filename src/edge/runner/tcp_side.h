// Joins TCP to a client: its tunnels, and the port at which it serves.
#pragma once

#include "client/hidden/joined_client.h"
#include "runner/runner.h"
#include "tcp/port.h"
#include "tcp/supply.h"
#include "tcp/tunnels.h"

namespace tessera::runner {

// Throws InputError if the options on TCP contradict the others. A pool that names a server speaks
// to no other client, so the result may keep to the relays.
Options with_tcp_rules(Options options);

inline bool shows_one_address(const Options& options) {
  return options.pool_key || options.one_address;
}
inline bool meets_strangers(const Options& options) {
  return !options.relays_only && (!options.pool_key || options.neighbours.empty());
}

class TcpSide {
 public:
  // `locals` are those of all UDP sockets.
  TcpSide(const Options& options, std::span<const wire::Endpoint> locals);

  void set_listed(std::span<const wire::HostPort> listed);
  // Adds what it knows, and leaves out the neighbours whose connections have ended.
  void describe(Snapshot& snapshot) const;

  void watch(tcp::Polled& polled);
  // It tells the client of connections that begin and end.
  void receive(const tcp::Polled& polled, const tcp::Take& take, client::JoinedClient& client);
  // False if the path is UDP's.
  bool send_train(const wire::Path& path, ByteView train, size_t stride);
  // Writes what waits.
  void flush();
  // Dials. Call it again by the time that it returns, and within a second.
  Instant advance(const client::Client& client);

 private:
  void choose_family(const client::Client& client, Instant now);

  bool follows_;
  bool uses_listed_;
  std::vector<wire::HostPort> named_;
  std::vector<wire::HostPort> listed_;
  std::optional<wire::HostPort> proxy_;
  std::vector<wire::Endpoint> sources_;
  bool shows_one_;  // of its two wildcards, of which the first is IPv4
  bool has_connected_ = false;
  Instant family_due_ = kLongAgo;
  bool tries_other_ = false;
  bool dials_ipv6_ = false;
  uint64_t useful_bytes_ = 0;
  tcp::Supply supply_;
  tcp::Tunnels tunnels_;
  std::optional<tcp::Port> port_;
};

}  // namespace tessera::runner
