// The sockets and threads around slowpath::Fronts. One thread at a time uses it.
#pragma once

#include "daemon/feed_link.h"
#include "daemon/workers.h"
#include "settings/relay_config.h"
#include "slowpath/clients/fronts.h"
#include "supervisor/child_resources.h"

namespace tessera::daemon {

class FeedServer {
 public:
  // If it cannot listen, the relay runs without its further fronts until it can.
  FeedServer(const settings::RelayConfig& config, const slowpath::Identity& identity,
             const supervisor::ChildResources& resources);

  // It takes 0.1 ms for each pool. The shared keyring will not do: it may be of a later reload,
  // whose keys are not for these fronts.
  static slowpath::Fronts::Others others_of(const settings::RelayConfig& config);
  // A front that is no longer listed loses its feed before any new key is sent.
  void reload(const settings::RelayConfig& config, const slowpath::Identity& identity,
              slowpath::Fronts::Others others);

  // Sends what waits, and adds what to poll for at the end of `watched`.
  void flush(std::vector<pollfd>& watched, Instant now);
  // Takes what that poll has shown to have come, for Fronts::receive().
  void read(std::span<const pollfd> watched, Instant now);

  slowpath::Fronts fronts;

 private:
  struct Connection {
    std::unique_ptr<FeedLink> link;
    std::string name;  // Empty until a front on another machine has proven it.

    bool is_stranger() const { return !link->is_local() && name.empty(); }
  };
  void adopt(const settings::RelayConfig& config);
  void listen(Instant now);
  void accept(Instant now);
  void identify(Connection& connection);
  void log_end(const Connection& connection, Instant now);

  settings::FeedSettings settings_;
  std::vector<wire::Endpoint> client_addresses_;
  std::vector<wire::Endpoint> far_addresses_;
  int door_;
  Descriptor listener_;
  std::optional<wire::Endpoint> listens_at_;
  Instant retries_at_ = kLongAgo;
  Instant accepts_at_ = kLongAgo;
  std::string listen_trouble_;
  std::vector<Connection> connections_;  // the oldest first
  size_t first_watch_ = 0;
  Instant refusal_logged_ = kLongAgo;
  Mailbox mailbox_;
  std::deque<Worker> joiners_;
  size_t jobs_ = 0;
};

}  // namespace tessera::daemon
