// Fetches one snapshot from one peer, so that wrong bytes have a known source.
//
// It does no I/O and reads no clock. It asks for no more than kMostBufferedBytes beyond what has
// been taken. The window doubles each round trip until trains lose more than a tenth of
// their pieces; lighter loss is taken for noise and only repaired.
#pragma once

#include <map>

#include "base/time.h"
#include "snapshot/protocol.h"

namespace tessera::snapshot {

class Download {
 public:
  enum class State : uint8_t {
    running,
    complete,  // Not checked against the digest yet.
    absent,    // The peer does not have it.
    too_large,
    silent,
  };
  // A peer that has never answered is given up sooner than one that has stopped.
  static constexpr Duration kFirstPatience = 1500ms;
  static constexpr Duration kPatience = 10s;

  static constexpr size_t kMostBufferedBytes = 16 << 20;

  Download(wire::Channel channel, const ledger::Hash& digest, uint64_t max_bytes, Instant now);

  void receive(const Piece& piece, Instant now);
  // Returns when to call it again.
  Instant advance(Instant now);

  State state() const { return state_; }
  uint64_t total_bytes() const { return total_bytes_; }
  // The next bytes, once a megabyte of them or the last have come. Otherwise none.
  Bytes take();

 private:
  struct Flight {
    uint64_t missing = 0;
    Instant asked;
    bool repeated = false;
  };
  void begin(uint64_t total_bytes);
  bool all_asked() const { return taken_ + bytes_.size() == total_bytes_; }
  uint64_t pieces_of(uint32_t train) const;
  void ask(uint32_t train, Flight& flight, Instant now);
  void repeat(uint32_t train, Flight& flight, Instant now);
  void finish(const Flight& flight, Instant now);

  wire::Channel channel_;
  uint64_t name_;
  uint64_t max_bytes_;
  State state_ = State::running;
  uint64_t total_bytes_ = 0;  // 0 until the peer has said.
  uint64_t taken_ = 0;
  Bytes bytes_;  // From there to the end of what has been asked for.
  std::map<uint32_t, Flight> flights_;
  uint32_t next_train_ = 0;
  double window_ = 1;  // In trains.
  bool congested_once_ = false;
  Instant shrunk_ = kLongAgo;
  Instant answered_ = kLongAgo;  // When the latest question that is fully answered was asked.
  Duration round_trip_ = 150ms;
  Instant heard_;
};

}  // namespace tessera::snapshot
