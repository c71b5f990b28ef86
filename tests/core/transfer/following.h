#pragma once

#include <gmock/gmock.h>

#include <set>

#include "transfer/header_chains.h"
#include "transfer/tracking/tracker.h"

namespace tessera::transfer {

// A client that wants the blocks from `lowest_wanted` up, among holders that never send a body.
class Following : public testing::Test, protected Fetcher::Owner, protected Tracker::Owner {
 protected:
  static constexpr HolderId kNeighbour = 100;

  FakeHolder& add(HolderId id, const ledger::HeaderTree& its_tree, Duration rtt = 40ms) {
    FakeHolder& holder = holders.try_emplace(id, its_tree, rtt).first->second;
    if (is_relay(id)) {
      relays[static_cast<wire::RelayId>(id)] = {holder.source};
      tracker.set_relays(relays);
    } else {
      tracker.add_neighbour(id, {holder.source});
    }
    return holder;
  }
  void announce(HolderId id, const ledger::Entry* tip) {
    tracker.on_holdings(id, holdings_at(*tip), {}, now);
  }
  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 5ms) {
      tracker.advance(now, wall_now());
      for (auto& entry : holders) {
        entry.second.exchange(
            now, [&](const wire::Headers& page) { tracker.on_headers(entry.first, page, now); },
            [&](const wire::RequestStatus& status) { fetcher.on_status(status, now); },
            [&](const wire::Description& answer) {
              tracker.on_description(entry.first, answer, now);
            });
        for (const Bytes& data : std::exchange(entry.second.data, {}))
          fetcher.on_data(wire::unsealed_payload(data), now);
      }
    }
  }
  bool fetching(const ledger::Entry* entry) const {
    return fetcher.last_progress(entry->hash).has_value();
  }

  std::vector<ledger::Hash> order() const {
    std::vector<ledger::Hash> blocks;
    for (const Fetcher::Job& job : fetcher.jobs()) blocks.push_back(job.download->hash());
    return blocks;
  }

  void on_download_ended(const Fetcher::Job& /*job*/, Instant /*now*/) override {}
  bool wants(const ledger::Entry& entry) const override {
    return entry.height >= lowest_wanted && !held.contains(entry.hash);
  }
  bool is_optional(const ledger::Entry& /*entry*/) const override { return optional; }
  ledger::Height held_height() const override { return lowest_wanted - 1; }
  void on_unavailable(const ledger::Entry& entry, bool /*gone*/) override {
    unavailable.push_back(entry.hash);
  }

  ledger::HeaderTree truth{ledger::ChainParams::regtest()};
  ledger::HeaderTree lies{truth.params()};
  ledger::HeaderTree tree{truth.params()};
  Assembler assembler{nullptr};
  Fetcher fetcher{assembler, *this, false};
  Tracker tracker{tree, fetcher, *this, false};
  std::map<HolderId, FakeHolder> holders;
  std::map<wire::RelayId, std::vector<SourcePtr>> relays;
  std::vector<ledger::Hash> unavailable;
  std::set<ledger::Hash> held;
  ledger::Height lowest_wanted = 1;
  bool optional = true;
  Instant now;
};

}  // namespace tessera::transfer
