// The clients for which a drain waits.
//
// A client is a *holdout* once it has polled for kSettling without saying that it needs nothing. So
// a newcomer, or a lost poll at another relay, holds up no drain.
//
// A client of 0.5.0 never says so. It says only, after a block has come, that it lacks that. So it
// is a holdout until then, and stays one for good if it does.
//
// It is plain memory, so processes may share it, and any number of threads may note polls. Clients
// that share a place count as one. The first that asks to stay has it, and the next goes on with
// its wait, so none is overlooked.
#pragma once

#include <array>
#include <atomic>

#include "base/time.h"
#include "wire/drain.h"
#include "wire/networks.h"

namespace tessera::fastpath {

class Holdouts {
 public:
  static constexpr Duration kSettling = 2s;
  // The rarest regular poll, and its repeat.
  static constexpr Duration kLongestGap = 5500ms;
  // A holdout that falls silent may have stopped. But a link may be down, so it is waited for.
  static constexpr Duration kLongestSilence = 30s;

  // The first three are wire::Need's.
  enum class Reason : uint8_t { unsaid, only_relay, blocks, only_front };
  struct Tally {
    std::array<uint32_t, 4> by_reason{};
    wire::List<wire::Network, 4> networks;  // of some

    TESSERA_FIELDS(by_reason, networks)
  };

  // `client` is a hash of its address.
  void on_poll(uint64_t client, wire::Network network, Reason reason, Instant now);
  void on_gone(uint64_t client);
  // `block_passed`: a new one has come during the drain.
  Tally count(bool block_passed, Instant now) const;

 private:
  static constexpr uint64_t kNobody = 0;
  struct Place {
    std::atomic<uint64_t> client{kNobody};
    std::atomic<wire::Network> network{0};
    std::atomic<Instant> since{kLongAgo};
    std::atomic<Instant> polled{kLongAgo};
    std::atomic<Instant> asked{kLongAgo};  // to stay, for `reason`
    std::atomic<Reason> reason{Reason::unsaid};
    std::atomic<bool> is_shared{false};

    bool is_settled() const { return polled.load() >= since.load() + kSettling; }
    bool asks() const { return polled.load() <= asked.load() + kLongestGap; }
    bool is_free(Instant now) const;
  };

  std::array<Place, 4096> places_;  // 200 KB
};

}  // namespace tessera::fastpath
