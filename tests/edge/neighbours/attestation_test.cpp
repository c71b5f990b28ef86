// What makes a client fresh when no relay is in reach, and what does not.
#include <fmt/format.h>

#include "neighbours/serving_client.h"

namespace tessera::neighbours {
namespace {

using client::Status;

class Attestations : public ServingClient {
 protected:
  // The client's next request to its neighbour.
  wire::Nonce next_ask() {
    for (int step = 0; step < 300; ++step) {
      const auto asks = messages_to<wire::AskAttestation>(upstream_address, run_for(10ms));
      if (!asks.empty()) return asks.back().nonce;
    }
    ADD_FAILURE() << "it asks for none";
    return {};
  }
  Bytes attest(const wire::Nonce& root, const wire::SecretKey& key, bool hears_half = true) const {
    const ledger::Entry& tip = node->tip();
    return wire::sign(
        wire::Attestation{
            .hears_half = hears_half, .root = root, .tip = tip.header, .work = tip.work},
        roster->chain, key);
  }
  Sent answer(const wire::Nonce& nonce, ByteView attestation, const wire::Branch& branch = {}) {
    upstream.send(wire::Attested{nonce, 2, branch, attestation});
    return run_for(1ms);
  }
};

TEST_F(Attestations, ProveFreshnessForUnderFiveSecondsFromTheQuestion) {
  const wire::Nonce nonce = next_ask();
  run_for(2s);
  const wire::NonceTree tree({{1}, nonce, {2}});
  answer(nonce, attest(tree.root(), relay_key), *tree.branch(1, {}));
  EXPECT_EQ(node->status(), Status::fresh);
  EXPECT_EQ(node->hops(now), 3);
  run_for(2400ms);
  EXPECT_EQ(node->status(), Status::fresh);
  run_for(400ms);
  EXPECT_EQ(node->status(), Status::stale);
  EXPECT_EQ(node->hops(now), std::nullopt);
}

TEST_F(Attestations, CountOnlyFromARelayAndForThisQuestion) {
  const wire::Nonce old = next_ask();
  run_for(5s);
  const wire::Nonce nonce = next_ask();
  answer(old, attest(old, relay_key));
  answer(nonce, attest(old, relay_key));
  answer(nonce, attest(nonce, wire::SecretKey(wire::Seed{2})));
  EXPECT_EQ(node->status(), Status::stale);
  answer(nonce, attest(nonce, relay_key, false));
  EXPECT_EQ(node->status(), Status::isolated);
  answer(nonce, attest(nonce, relay_key));
  EXPECT_EQ(node->status(), Status::fresh);
}

TEST_F(Attestations, DoNotKeepAClientFreshWhoseNeighbourWithholdsTheTip) {
  const miner::Mined withheld = miner.mine({.bytes = 1000});
  const auto attest_withheld = [&] {
    const wire::Nonce nonce = next_ask();
    answer(nonce,
           wire::sign(wire::Attestation{0, 0, true, nonce, withheld.block->header(), withheld.work},
                      roster->chain, relay_key));
  };
  attest_withheld();
  const Instant due = now + 5s;
  attest_withheld();
  attest_withheld();
  ASSERT_GT(now + 4s, due) << "the last attestation is still good then";
  run_for(due - now);
  EXPECT_EQ(node->status(), Status::stale);
}

TEST_F(Attestations, OneRequestUpstreamAnswersEveryoneBehindAServer) {
  std::vector<wire::Channel> askers;
  for (uint8_t i = 1; i <= 200; ++i) {
    askers.push_back(greet(at(fmt::format("100.1.{}.1:5", i))));
    askers.back().send(wire::AskAttestation{{i}});
  }
  const wire::Nonce root = next_ask();
  const Sent sent = answer(root, attest(root, relay_key));
  for (uint8_t i = 1; const wire::Channel& asker : askers) {
    const auto answers = messages_to<wire::Attested>(asker.path.remote, sent);
    ASSERT_EQ(answers.size(), 1);
    EXPECT_EQ(wire::root_of({i++}, answers[0].branch), root);
    EXPECT_TRUE(wire::verify<wire::Attestation>(answers[0].attestation, *roster));
  }
}

}  // namespace
}  // namespace tessera::neighbours
