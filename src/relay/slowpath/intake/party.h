// Whom an allowance is charged to.
#pragma once

#include "fastpath/keyring.h"
#include "wire/channel.h"
#include "wire/networks.h"

namespace tessera::slowpath {

// A sender, and the ever wider groups that it is one of. Tickets and ports cost nothing, and
// addresses little. A pool or a peer is a network of its own, wherever it sends from.
struct Party {
  fastpath::SenderKind kind = fastpath::SenderKind::node;
  uint64_t ticket = 0;
  uint64_t host = 0;        // for IPv6, a /64
  uint64_t network = 0;     // a /24 or a /48
  uint64_t allocation = 0;  // a /16 or a /32

  static Party of(const fastpath::Sender& sender, const wire::Endpoint& from) {
    const uint64_t ticket = sender.session.credential.id;
    const uint64_t host = wire::address_word(from, is_ipv4(from) ? 1 : 0);
    if (sender.kind != fastpath::SenderKind::node) {
      // No node's network has the top bit.
      const uint64_t member =
          uint64_t{1} << 63 | sender.member << 8 | static_cast<uint8_t>(sender.kind);
      return {sender.kind, ticket, host, member, member};
    }
    const wire::Network network = wire::network_of(from);
    return {sender.kind, ticket, host, network, network >> (is_ipv4(from) ? 32 : 16)};
  }
  bool is_node() const { return kind == fastpath::SenderKind::node; }
};

}  // namespace tessera::slowpath
