// Joins a client's lanes to the rest of it: to its neighbours and its nearest relay, which may be
// parents, to its chain, and to its own serving port.
#pragma once

#include "client/chain/progress.h"
#include "client/relays/contact.h"
#include "neighbours/neighbours.h"
#include "transfer/push/receiver.h"

namespace tessera::client {

class LaneSide final : transfer::Receiver::Host {
 public:
  // All of them must outlive it.
  struct Parts {
    Context& context;
    const ledger::HeaderTree& tree;
    const Progress& progress;
    transfer::Fetcher& fetcher;
    transfer::Tracker& tracker;
    neighbours::Neighbours& neighbours;
  };

  explicit LaneSide(const Parts& parts) : parts_(parts) {}

  // False for what is no message of lanes.
  bool receive(const transfer::Source& from, const wire::Sealed& sealed, Instant arrived);
  // `nearest` may be null. `has_pages`: of that relay's forecast.
  void review(uint64_t turn, const Contact* nearest, bool has_pages, std::optional<uint32_t> hops,
              Instant now);
  transfer::Receiver& receiver() { return receiver_; }
  void check() const;

 private:
  Use use_of(const wire::Manifest& manifest) const override;
  std::optional<wire::Manifest> verify(ByteView signed_manifest) override;
  void fetch(const wire::Manifest& manifest, const transfer::SourcePtr& parent,
             Instant now) override {
    parts_.tracker.on_manifest(manifest.relay, manifest.info, parent, now);
  }
  bool is_new(const ledger::Hash& block) const override;
  transfer::Pusher* pusher() const override;
  ledger::BlockPtr in_stock(const ledger::Hash& block) const override;

  Parts parts_;
  bool had_pages_ = false;
  Instant fed_at_ = kLongAgo;  // when it last heard a relay
  Instant doubts_until_ =
      kLongAgo;  // A relay that has failed once does not change the terms again.
  transfer::Lanes lanes_{parts_.context.downlink};
  transfer::Receiver receiver_{*this, lanes_, parts_.context.assembler, parts_.fetcher};
};

}  // namespace tessera::client
