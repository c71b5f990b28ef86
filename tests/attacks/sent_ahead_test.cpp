// Someone reads every datagram, between the pool and its relay and on the mesh.
#include "story.h"
#include "transfer/mempool.h"

namespace tessera::sim {
namespace {

class SentAhead : public Story {
 protected:
  // Of the transactions, those of which an id or the middle shows in what these hosts sent to
  // those. The first `skipped` do not count.
  size_t readable_from(Hosts hosts, Hosts to = ~Hosts{}, size_t skipped = 0) const {
    return std::ranges::count_if(
        std::span(transactions).subspan(skipped), [&](const ledger::TxPtr& transaction) {
          const ByteView id = ByteView(transaction->wtxid().bytes).first(8);
          const ByteView middle = transaction->bytes().last(60).first(16);  // of a signature
          return std::ranges::any_of(*seen, [&](const Packet& packet) {
            return hosts[packet.from] && to[packet.to] &&
                   (std::ranges::search(packet.bytes, id) ||
                    std::ranges::search(packet.bytes, middle));
          });
        });
  }
  void expect_everywhere(size_t held, size_t of_them_public) {
    world.run_for(1s);
    for (const RelayHost& relay : world.relays) {
      slowpath::Report report = relay.report();
      EXPECT_EQ(report.mempool_transactions, held);
      EXPECT_EQ(report.events["public_transactions"], of_them_public);
    }
  }

  const Recording seen = record(world, ~Hosts{}, ~Hosts{});
  const std::vector<ledger::TxPtr> transactions = miner::loose_transactions(*mine().block);
};

TEST_F(SentAhead, NothingOfItCanBeReadAndItsMarksReachEveryRelay) {
  const std::vector some(transactions.begin(), transactions.begin() + 5);
  pool.send_ahead(some, client::Audience::everyone);
  pool.send_ahead({transactions.begin() + 5, transactions.end()});
  expect_everywhere(transactions.size(), 5);
  world.run_for(2s);
  EXPECT_EQ(readable_from(~Hosts{}, ~Hosts{}, 5), 0U);
  pool.send_ahead(transactions, client::Audience::everyone);
  expect_everywhere(transactions.size(), transactions.size());
  // Public ones go to clients in the forecast, which does not say who sent them.
  EXPECT_EQ(readable_from(~Hosts{}, relays()), 0U);
}

TEST_F(SentAhead, WhatComesInTheClearIsNotTaken) {
  Puppet careless(world, 1);
  world.run_for(1s);
  Bytes stream;
  ledger::append_sized(stream, transactions.front()->bytes());
  const wire::TxData data{1, 0, static_cast<uint32_t>(stream.size()), stream};
  careless.send(0, data, wire::Type::filler);
  careless.send(0, wire::MarkedTxData{.data = data});
  expect_everywhere(0, 0);
  EXPECT_EQ(readable_from(only(careless.host())), 1U);
}

TEST_F(SentAhead, APoolCannotPassItOffAsAnothers) {
  Puppet liar(world, 1);
  world.run_for(1s);
  Bytes stream;
  ledger::append_sized(stream, transactions.front()->bytes());
  const wire::MarkedTxData message{{wire::pool_id("pool-0"), true},
                                   {1, 0, static_cast<uint32_t>(stream.size()), stream}};
  wire::DatagramBuffer buffer;
  const wire::Secret secret = session_of_member(world.pool_keys[1], world.relay_keys[0]).secret;
  liar.send(0, wire::Encrypted<wire::MarkedTxData>{
                   wire::encrypt(secret, wire::MarkedTxData::kType, encoded(message), buffer)});
  // Nor may it say, as a peer does, that several have named it.
  const Bytes several =
      encoded(wire::Namings{.by_several = {transfer::brief_id(transactions.front()->wtxid())}});
  liar.send(0, wire::Encrypted<wire::MarkedTxData>{
                   wire::encrypt(secret, wire::MarkedTxData::kType,
                                 encoded(wire::MarkedTxData{.data = {.bytes = several}}), buffer)});
  expect_everywhere(1, 1);

  size_t passed_on = 0;
  for (const Packet& packet : *seen) {
    const auto data = sealed_message<wire::Encrypted<wire::MarkedTxData>>(packet);
    if (!data || packet.from != 0) continue;
    const wire::Session session =
        session_of_member(world.relay_keys[0], world.relay_keys[packet.to]);
    const wire::MarkedTxData opened = data->open(session.secret, buffer).value();
    if (opened.data.total == 0) {
      const wire::Namings namings = wire::parse<wire::Namings>(opened.data.bytes).value();
      EXPECT_THAT(namings.by_several, testing::IsEmpty());
      EXPECT_EQ(namings.by_one.at(0).pool, wire::pool_id("pool-1"));
      continue;
    }
    EXPECT_EQ(opened.mark.pool, wire::pool_id("pool-1"));
    ++passed_on;
  }
  EXPECT_EQ(passed_on, 2U);
}

}  // namespace
}  // namespace tessera::sim
