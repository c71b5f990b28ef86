// A serving client with one block to give.
#pragma once

#include "neighbours/serving_client.h"

namespace tessera::neighbours {

class Serving : public ServingClient {
 protected:
  using ServingClient::ServingClient;

  void hold_block() {
    supply(announcement, transfer::kAllSegments, mined.bytes);
    ASSERT_THAT(delivered, testing::ElementsAre(mined.hash));
  }
  wire::Request request(wire::Range range, uint16_t patience_ms = 1000) {
    return {.block = mined.hash,
            .token = ++tokens << 16,
            .patience_ms = patience_ms,
            .ranges = {range}};
  }
  wire::Range segment(size_t index) const {
    return transfer::segment_range(block.info().body_bytes, index);
  }
  Bytes true_bytes(wire::Range range) const {
    return {mined.bytes.begin() + range.begin, mined.bytes.begin() + range.end};
  }
  // The chunks, end to end.
  static Bytes data_to(const wire::Endpoint& address, const Sent& sent) {
    Bytes all;
    for (const auto& [path, datagram] : sent) {
      if (path.remote != address || wire::type_of(datagram) != wire::Type::data) continue;
      transfer::for_each_chunk(transfer::data_in(datagram).second, [&](uint32_t, ByteView bytes) {
        all.insert(all.end(), bytes.begin(), bytes.end());
      });
    }
    return all;
  }

  const miner::Mined mined = miner.mine({.bytes = 200'000});
  const transfer::PreparedBlock block{mined.block};
  const Bytes announcement = announce(block, mined, relay_key);
  const wire::Endpoint asker = at("100.1.1.1:5");
  uint64_t tokens = 0;
};

}  // namespace tessera::neighbours
