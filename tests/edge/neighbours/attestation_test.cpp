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
    return wire::sign(wire::Attestation{.mark = static_cast<uint8_t>(hears_half),
                                        .root = root,
                                        .tip = tip.header,
                                        .work = tip.work},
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
  const wire::Nonce before = next_ask();
  answer(before, attest(before, relay_key));
  ASSERT_EQ(node->status(), Status::fresh);
  const Instant due = now + 5s;
  attest_withheld();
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

TEST_F(Attestations, OneNetworkCanFillNeitherTheBatchNorAnothersBranch) {
  wire::Channel greedy = greet(at("100.2.0.1:5"));
  wire::Channel honest = greet(at("100.1.0.1:5"));
  next_ask();
  for (int count = 0; count < 20'000; ++count) greedy.send(wire::AskAttestation{{2}});
  honest.send(wire::AskAttestation{{1}});
  const wire::Nonce root = next_ask();
  const Sent sent = answer(root, attest(root, relay_key));
  const auto answers = messages_to<wire::Attested>(honest.path.remote, sent);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_LE(answers[0].branch.size(), 2);
  // An eighth of what the port may send until the next batch.
  EXPECT_LE(bytes_to(greedy.path.remote, sent), kMbit * 1e6 / 8 / 10 / 8);
}

TEST_F(Attestations, ManyNetworksThatAskFirstLeaveAPlaceForOneMore) {
  std::vector<wire::Channel> crowd;
  crowd.reserve(100);
  for (int i = 0; i < 100; ++i) crowd.push_back(greet(at(fmt::format("100.2.{}.1:5", i))));
  wire::Channel honest = greet(at("100.1.0.1:5"));
  next_ask();
  for (wire::Channel& greedy : crowd) {
    for (int count = 0; count < 200; ++count) greedy.send(wire::AskAttestation{{2}});
  }
  honest.send(wire::AskAttestation{{1}});
  const wire::Nonce root = next_ask();
  const Sent sent = answer(root, attest(root, relay_key));
  EXPECT_EQ(messages_to<wire::Attested>(honest.path.remote, sent).size(), 1);
}

TEST_F(Attestations, ANeighbourThatAnswersOnlySomeRequestsLeavesNoAskerOut) {
  wire::Channel busy = greet(at("100.2.0.1:5"));
  wire::Channel rare = greet(at("100.1.0.1:5"));
  const wire::Nonce first = next_ask();
  answer(first, attest(first, relay_key));
  size_t answers = 0;
  for (uint8_t round = 1; round <= 9; ++round) {
    busy.send(wire::AskAttestation{{round}});
    if (round == 1) rare.send(wire::AskAttestation{{100}});
    const wire::Nonce root = next_ask();
    if (round % 3 != 0) continue;
    const Sent sent = answer(root, attest(root, relay_key));
    answers += messages_to<wire::Attested>(rare.path.remote, sent).size();
  }
  EXPECT_EQ(answers, 1);
}

TEST_F(Attestations, ABetterAnswerIsPassedOnAfterAWorseAndNoOtherIs) {
  wire::Channel asker = greet(at("100.1.0.1:5"));
  asker.send(wire::AskAttestation{{1}});
  const wire::Nonce nonce = next_ask();
  const auto passed_on = [&](size_t length, uint64_t false_work) {
    const wire::Branch branch(length);
    auto claim = *wire::peek<wire::Attestation>(attest(wire::root_of(nonce, branch), relay_key));
    claim.work = claim.work + ledger::Work{{false_work}};
    const Sent sent = answer(nonce, wire::sign(claim, roster->chain, relay_key), branch);
    return messages_to<wire::Attested>(asker.path.remote, sent).size();
  };
  EXPECT_EQ(passed_on(3, 1000), 1);
  EXPECT_EQ(passed_on(3, 2000), 0);
  EXPECT_EQ(passed_on(50, 0), 1);
  EXPECT_EQ(passed_on(49, 0), 0);
  EXPECT_EQ(passed_on(3, 0), 1);
  EXPECT_EQ(passed_on(2, 0), 0);
}

}  // namespace
}  // namespace tessera::neighbours
