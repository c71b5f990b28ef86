// Which clients are joined by chains of neighbours, at every moment. A chain leads from a client to
// a serving client that it knows, from that to one that it knows, and so on. On the way to one
// relay, a link may also be half of a pair of one-way paths: the client's datagrams reach the
// server, and that relay's reach the client.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "scenario/spans.h"

namespace tessera::scenario {

class ServerLinks {
 public:
  enum class Through : uint8_t {
    // What a client is owed: servers that it knows at the time, and that are not rogue.
    honest,
    // What it may hear: any server that it ever knew, except a rogue that passes nothing new on.
    any,
  };
  struct Link {
    uint32_t client = 0;
    std::array<Spans, 2> open;                  // By Through.
    bool hidden = false;                        // It ends at a hidden address of the client.
    std::vector<std::array<Spans, 2>> one_way;  // By relay, then Through. Or empty, for never.
  };
  struct Use {
    Through through = Through::honest;
    bool hidden = true;
    bool one_way = true;
  };
  // By client: when something holds for it and this relay.
  using Own = std::function<std::vector<Spans>(uint32_t relay)>;

  explicit ServerLinks(size_t clients = 0) : links_(clients), is_server_(clients) {}
  void add(uint32_t server, Link link);

  // `own` says by client when something holds for it. The result adds the moments at which it has
  // a chain to a client for which that holds.
  std::vector<Spans> extend(std::vector<Spans> own, Through through = Through::honest) const;
  // The same for any one of so many relays.
  std::vector<Spans> extend(const Own& own, uint32_t relays, Use use) const;
  // The same links, but each server's only at the moments that `counts` gives for it.
  ServerLinks restricted(const std::function<Spans(uint32_t server)>& counts) const;

 protected:
  // Calls `improves(server, link)` until it would return false for every link. A link is tried
  // again only after another has improved its server.
  void relax(const std::function<bool(uint32_t server, const Link& link)>& improves) const;

 private:
  std::vector<Spans> extend(std::vector<Spans> own, Use use, std::optional<uint32_t> relay) const;

  // By client, so that a pass over them reads its memory in order.
  std::vector<std::vector<std::pair<uint32_t, Link>>> links_;  // Each with its server.
  std::vector<bool> is_server_;
};

}  // namespace tessera::scenario
