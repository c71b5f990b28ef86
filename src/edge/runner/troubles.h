// What has stopped working although blocks may still come, and someone should mend.
//
// A trouble is told once it has lasted kSettling, and again when it ends. It is for people to read:
// nothing that the client does depends on it.
#pragma once

#include <map>

#include "client/client.h"

namespace tessera::runner {

struct Trouble {
  enum class Kind : uint8_t {
    address,       // No relay answers at a local address that was named.
    key,           // A relay does not take the pool's key.
    serving_port,  // No relay reaches it.
    node,          // A bridge's node is gone, lags, or does not take blocks.
    exposed,       // A block has left from a hidden address. It does not end.
    kept_in,       // A node's block needs one, and is not known to be the pool's.
  };
  static constexpr std::array kKinds{Kind::address, Kind::key,     Kind::serving_port,
                                     Kind::node,    Kind::exposed, Kind::kept_in};

  Kind kind = Kind::address;
  std::string subject;  // which address or node, if there can be several
  std::string detail;   // a sentence
  bool ended = false;

  bool operator==(const Trouble&) const = default;
};
// The enumerator's name.
std::string_view to_string(Trouble::Kind kind);
Trouble exposure_of(const wire::Endpoint& hidden_address);
Trouble keeping_in(const ledger::Hash& block);
// For a log.
std::string to_string(const Trouble& trouble);

class TroubleWatch {
 public:
  // Longer than a reconnection, or a relay's reload.
  static constexpr Duration kSettling = 5s;

  struct Sight {
    std::optional<client::Route> route;
    std::span<const client::RelayView> relays;
    std::optional<client::ServingView> serving;
    std::span<const Trouble> hosts;  // what has been found outside
  };
  // Returns those that are to be told now.
  std::vector<Trouble> update(const Sight& sight, Instant now);
  std::vector<Trouble> told() const;

 private:
  struct Watched {
    Trouble trouble;
    Instant since;
    bool told = false;
    bool seen = false;
  };

  std::map<std::pair<Trouble::Kind, std::string>, Watched> watched_;
};

}  // namespace tessera::runner
