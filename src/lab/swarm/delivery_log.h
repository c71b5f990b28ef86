// Watches one client from outside while it has a block's header and lacks its body. It reads only
// the client's reports, requests and data, so it does not care whether bytes are pushed or pulled,
// or by whom. It reads no clock.
//
// Each moment of that wait belongs to the data datagram that ends it. It is *repair* if that
// datagram answers a request which reports a loss, asks mostly for bytes that were asked for
// before, or was sent again before any answer to it came. Data that answers a request for anything
// else, such as a forecast's page, ends no wait.
//
// While no block is lacking it costs one comparison for each datagram. Otherwise it keeps 24 bytes
// for each run of datagrams, and kMostRuns of them for each wait.
#pragma once

#include <functional>

#include "model/delivery_trace.h"
#include "transfer/coding/range_set.h"
#include "transfer/push/pieces.h"

namespace tessera::swarm {

class DeliveryLog {
 public:
  // A block in stripes from 16 neighbours, with a loss in each, makes about 80.
  static constexpr size_t kMostRuns = 200;

  bool lacks_a_block() const { return wait_ != nullptr; }

  void on_announcement(wire::RelayId relay, const ledger::Header& tip);
  void on_header(const ledger::Header& header, const ledger::Hash& hash, Instant now);
  // Nothing if its header was not reported, or the block was before.
  std::optional<model::Arrival> on_block(const ledger::Hash& hash, Instant now);
  // These are only for while it lacks a block.
  void on_send(const wire::Endpoint& to, ByteView train, size_t stride, Instant now);
  void on_receive(const wire::Endpoint& from, ByteView datagram, Instant arrived);
  void on_receive(const wire::Endpoint& from, const transfer::Pieces& pieces);

  // Of all its waits, in order, and timed from `origin`.
  std::vector<model::Exchange> exchanges(
      Instant origin, const std::function<std::string(const wire::Endpoint&)>& name_of) const;

 private:
  struct Lack {
    ledger::Header header;
    ledger::Hash hash;
    std::optional<uint32_t> relay;
    Instant heard;
    Instant counted_until;
    Duration repair{};
    uint64_t packet_bytes = 0;
    std::vector<std::pair<wire::Part, transfer::RangeSet>> asked;

    // Whether most of these bytes were asked for before. From now on they all have been.
    bool asks_again(const wire::Request& request);
  };
  struct Question {
    uint64_t token = 0;
    ledger::Hash block;
    Instant asked;
    bool again = false;
    bool answered = false;
  };
  // It lasts until no block is lacking.
  struct Wait {
    size_t first_run = 0;
    std::vector<Lack> lacks;
    std::vector<Question> questions;
  };
  // What the datagrams of a run have in common.
  struct Kind {
    wire::Type type{};
    wire::Part part = wire::Part::body;
    bool sent = false;
    bool again = false;
    bool of_block = false;  // A request or data for a block that is lacking.

    bool operator==(const Kind&) const = default;
  };
  struct Run {
    Instant first;
    uint16_t lasted_ms = 0;
    uint16_t datagrams = 0;
    uint16_t peer = 0;  // In peers_: the first.
    bool others = false;
    Kind kind;
  };

  Lack* lack_of(const ledger::Hash& block);
  Question* question_of(uint64_t token);
  Kind on_request(const wire::Request& request, Instant now);
  Kind on_data(const wire::DataHeader& header, Instant arrived);
  void add(Kind kind, const wire::Endpoint& peer, size_t datagrams, Instant at);

  std::unique_ptr<Wait> wait_;
  std::vector<Run> runs_;
  std::vector<wire::Endpoint> peers_;
  // An announcement may be reported just before the header that it brings.
  wire::RelayId last_relay_ = 0;
  ledger::Header last_tip_;
};

}  // namespace tessera::swarm
