#include "swarm/occupant.h"

#include "base/error.h"

namespace tessera::swarm {
namespace {

std::shared_ptr<const ledger::HeaderTree> prefix_tree(const Setup& setup) {
  auto tree = std::make_shared<ledger::HeaderTree>(setup.roster->chain);
  for (const ledger::Header& header : setup.prefix) {
    const ledger::HeaderVerdict verdict = tree->add(header, WallTime::max());
    if (verdict != ledger::HeaderVerdict::ok) {
      throw InputError("block {} of the clients' prefix does not fit the roster's chain: {}",
                       tree->size(), to_string(verdict));
    }
  }
  return tree;
}

class Resident final : public Occupant, client::Listener {
 public:
  Resident(Commons& commons, ClientId id, wire::Outbox& link, AnnouncementCache& announcements,
           Counters& counters)
      : commons_(commons),
        id_(id),
        assembler_(commons.catalog, commons.membership_of(id), announcements, counters),
        client_({.roster = commons.setup.roster,
                 .locals = commons.setup.clients[id].addresses,
                 .pool_key = commons.setup.clients[id].pool_key,
                 .randomness = wire::SecretKey::random_seed(),
                 .headers = commons.headers,
                 .memory = commons.memory()},
                link, assembler_, *this, monotonic_now()) {}

  void receive(const wire::Path& path, ByteView datagram, Instant arrived) override {
    client_.receive(path, datagram, arrived);
  }
  Instant advance(Instant now) override { return client_.advance(now, wall_now()); }
  client::Client* client() override { return &client_; }

  uint64_t admitted_by(Instant now) const override {
    uint64_t relays = 0;
    for (const client::RelayView& view : client_.relays(now)) {
      if (view.admitted && view.advertising) relays |= relay_bit(*commons_.setup.roster, view.id);
    }
    return relays;
  }

 private:
  using Kind = Record::Kind;

  void on_block(const ledger::BlockPtr& /*block*/, const ledger::Entry& entry) override {
    commons_.log.add({.kind = Kind::have, .client = id_, .block = entry.hash});
  }
  void on_tip(const ledger::Entry& entry) override {
    commons_.log.add({.kind = Kind::tip, .client = id_, .block = entry.hash, .work = entry.work});
  }
  void on_status(client::Status status) override {
    commons_.log.add({.kind = Kind::status, .client = id_, .status = status});
  }
  void on_submitted(const client::SubmitResult& result) override {
    const bool saved = result.state == client::SubmitResult::State::saved;
    commons_.log.add({.kind = saved ? Kind::saved : Kind::unsaved,
                      .client = id_,
                      .block = result.block,
                      .receipts = result.receipts,
                      .reason = result.reason});
  }

  Commons& commons_;
  ClientId id_;
  SharedAssembler assembler_;
  client::Client client_;
};

}  // namespace

Commons::Commons(Setup from)
    : setup(std::move(from)),
      headers(prefix_tree(setup)),
      catalog(setup.seed, setup.other_transactions) {}

Membership Commons::membership_of(ClientId client) const {
  return {setup.clients[client].known_tx, Dice(~setup.seed, client)};
}

client::Memory Commons::memory() const {
  return {.tip = headers->best()->hash, .complete = headers->best()->hash};
}

uint64_t relay_bit(const wire::Roster& roster, wire::RelayId id) {
  const wire::RosterRelay* relay = roster.find(id);
  return relay == nullptr ? 0 : uint64_t{1} << (relay - roster.relays.data());
}

std::unique_ptr<Occupant> make_resident(Commons& commons, ClientId id, wire::Outbox& link,
                                        AnnouncementCache& announcements, Counters& counters) {
  return std::make_unique<Resident>(commons, id, link, announcements, counters);
}

}  // namespace tessera::swarm
