// Empty templates, and when the bridge lends a tip.
#include <fmt/format.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "bridge/handover.h"
#include "runner/chains.h"

namespace tessera::bridge {
namespace {

using nlohmann::json;

const Handover::Caller kPool{{1}};

class Templates : public testing::Test {
 protected:
  static ledger::ChainParams retargeting() {
    ledger::ChainParams chain = kRegtest;
    chain.retarget_interval = 20;
    return chain;
  }

  // Blocks come a minute apart, which is ten times too fast.
  const ledger::Entry& child_of(const ledger::Entry& parent, uint32_t nonce = 0) {
    const ledger::Header header{
        4, parent.hash, {}, parent.header.time + 60, tree.next_bits(&parent), nonce};
    return *tree.add_checked(header, header.hash());
  }
  void grow_to(ledger::Height height) {
    while (view.tip().height < height) view.set_tip(child_of(view.tip()));
    nodes = {{view.tip().hash, height}};
    advance();
  }
  // The node's template on the tip passes through, with these changes.
  void show(const json& changes = json::object()) {
    const ledger::Entry& tip = view.tip();
    json fields{{"version", 0x20000000},
                {"previousblockhash", tip.hash.hex()},
                {"height", tip.height + 1},
                {"bits", fmt::format("{:08x}", tree.next_bits(&tip))},
                {"coinbasevalue", params.reward_at(tip.height + 1) + 12},
                {"curtime", tip.header.time},
                {"longpollid", "the node's"},
                {"default_witness_commitment", "6a"},
                {"transactions", {{{"data", "00"}, {"fee", 5}}, {{"depends", {1}}, {"fee", 7}}}}};
    fields.update(changes);
    const std::string answer = json{{"result", fields}}.dump(1);
    EXPECT_EQ(glimpse_hash(answer, "previousblockhash").value().hex(),
              fields["previousblockhash"].get<std::string>());
    handover.on_template(kPool, "{}", read_template(answer).value().head, now);
  }
  const ledger::Entry& announce(const ledger::Entry& parent) {
    const ledger::Entry& tip = child_of(parent);
    handover.on_tip(NewTip::of(tip, tree), now);
    advance();
    return tip;
  }
  std::optional<Handover::EndedLoan> advance() { return handover.advance(nodes, fresh, now); }
  json lend() { return handover.lend_template(kPool, "{}", now).value_or(nullptr); }
  // A rival's block follows the tip.
  json next(const json& changes = json::object()) {
    grow_to(tree.best()->height);
    show(changes);
    announce(view.tip());
    return lend();
  }

  const ledger::ChainParams params = retargeting();
  ledger::HeaderTree tree{params};
  ChainView view{*tree.root()};
  Handover handover{view, params, true};
  std::vector<NodeTip> nodes;
  bool fresh = true;
  Instant now{1h};
};

TEST_F(Templates, AnEmptyOneFollowsTheRulesAcrossARetargetFromAnOlderModel) {
  grow_to(15);
  show();
  const uint32_t nodes_time = view.tip().header.time;
  grow_to(18);
  now += 200s;
  const ledger::Entry& tip = announce(view.tip());
  const json expected{
      {"version", 0x20000000},
      {"previousblockhash", tip.hash.hex()},
      {"height", 20},
      {"bits", "201fffff"},
      {"target", "1fffff" + std::string(58, '0')},
      {"coinbasevalue", 50 * ledger::kCoin},
      {"curtime", nodes_time + 200},
      {"mintime", tip.header.time - 5 * 60 + 1},
      {"longpollid", long_poll_id(tip.hash)},
      {"default_witness_commitment",
       "6a24aa21a9ede2f61c3f71d1defd3fa999dfa36953755c690689799962b48bebd836974e8cf9"},
      {"transactions", json::array()}};
  EXPECT_EQ(lend(), expected);
  EXPECT_EQ(handover.lend_tip(kPool, now).value().hash, tip.hash);
  EXPECT_FALSE(handover.lend_template(kPool, R"({"rules":["other"]})", now));
}

TEST_F(Templates, OnlyACallerThatANodeServesIsLentAnything) {
  ASSERT_FALSE(next().is_null());
  const Handover::Caller stranger{{2}};
  EXPECT_FALSE(handover.lend_template(stranger, "{}", now));
  EXPECT_FALSE(handover.lend_tip(stranger, now));
  handover.on_denied(stranger);
  EXPECT_FALSE(lend().is_null());
  handover.on_denied(kPool);
  EXPECT_TRUE(lend().is_null());
  EXPECT_FALSE(handover.lend_tip(kPool, now));
}

TEST_F(Templates, NoneIsMadeWhereOnlyTheNodeKnowsTheDifficulty) {
  ledger::ChainParams own = params;
  own.difficulty = ledger::Difficulty::validator;
  grow_to(3);
  const NewTip tip = NewTip::of(child_of(view.tip()), tree);
  EXPECT_EQ(empty_template({}, {}, tip, view.tip(), own).doubt,
            "only the node knows the next difficulty");
}

TEST_F(Templates, APeriodsFirstBlockIsAtMostTenMinutesOlderThanItsParent) {
  const auto least_time_after_a_pause = [&](ledger::Height height) {
    grow_to(height - 1);
    ledger::Header header = child_of(view.tip()).header;
    header.time += 7000;
    return int64_t{NewTip::of(*tree.add_checked(header, header.hash()), tree).least_time} -
           header.time;
  };
  const ledger::Height period = params.retarget_interval != 0 ? params.retarget_interval : 144;
  EXPECT_LT(least_time_after_a_pause(period - 2), -7000);
  EXPECT_EQ(least_time_after_a_pause(period - 1), -600);
}

TEST_F(Templates, ItsTimeIsNeverBelowTheLeast) {
  const json empty = next({{"curtime", 7}});
  EXPECT_EQ(empty.at("curtime"), empty.at("mintime"));
}

TEST_F(Templates, ThereIsNoneWhereTheBridgeCannotBeSure) {
  for (const json& doubtful :
       std::vector<json>{{{"coinbasetxn", {{"data", "00"}}}},
                         {{"workid", "1"}},
                         {{"rules", {"csv", "!unheard"}}},
                         {{"transactions", {{{"fee", 12}, {"required", true}}}}},
                         {{"coinbasevalue", 12}},
                         {{"transactions", {{{"data", "00"}}}}},
                         {{"bits", "1d00ffff"}},
                         {{"version", 3}},
                         {{"curtime", "now"}},
                         {{"previousblockhash", std::string(64, '1')}}}) {
    EXPECT_EQ(next(doubtful), nullptr) << doubtful;
    EXPECT_NE(next(), nullptr);
  }
  const json binding{{"vbavailable", {{"!segwit", 1}}}};
  grow_to(37);
  EXPECT_NE(next(binding), nullptr);
  EXPECT_EQ(next(binding), nullptr);
  grow_to(58);
  EXPECT_NE(next({{"vbavailable", {{"csv", 0}}}}), nullptr);
  grow_to(148);
  EXPECT_EQ(next(), nullptr);
  EXPECT_EQ(next().at("coinbasevalue"), 25 * ledger::kCoin);
}

TEST_F(Templates, ThereIsNoneFromAModelThatIsAWholePeriodOld) {
  EXPECT_NE(next({{"rules", {"csv", "!segwit"}}}), nullptr);
  grow_to(144);
  announce(view.tip());
  EXPECT_EQ(lend(), nullptr);
}

TEST_F(Templates, OnlyAnAnswerAboutTheParentIsMovedToALentTip) {
  const auto is_lent = [&](const json& changes) {
    grow_to(tree.best()->height);
    json answer{{"blocks", view.tip().height}, {"bestblockhash", view.tip().hash.hex()}};
    answer.update(changes);
    handover.on_info(kPool, "getblockchaininfo", answer);
    next();
    return handover.lend_info(kPool, "getblockchaininfo", now).has_value();
  };
  grow_to(2);
  EXPECT_FALSE(is_lent({{"blocks", 1}}));
  EXPECT_FALSE(is_lent({{"bestblockhash", std::string(64, '1')}}));
  EXPECT_FALSE(is_lent({{"initialblockdownload", true}}));
  const json forks{{"bip9_softforks", json::object()}, {"initialblockdownload", false}};
  grow_to(141);
  for (const bool is_sure : {true, false, false, true}) EXPECT_EQ(is_lent(forks), is_sure);
}

TEST_F(Templates, AnAnswerThatIsCutOffAnywhereIsNone) {
  const std::string answer = R"({"result":{"transactions":[{"fee":1}],"previousblockhash":")" +
                             std::string(64, '1') + R"(","height":2}})";
  EXPECT_EQ(read_template(answer).value().head.fees, 1);
  for (size_t size = 0; size < answer.size(); ++size)
    EXPECT_FALSE(read_template(std::string_view(answer).substr(0, size))) << size;
}

TEST_F(Templates, ALoanEndsWithTheNodesTipOrIsCalledOff) {
  const std::vector<std::function<void()>> faults{
      [&] { handover.on_refused(tree.best()->hash); }, [&] { fresh = false; },
      [&] { nodes.clear(); }, [&] { now += 1ms; },
      [&] { nodes = {{ledger::Hash{{1}}, tree.best()->height}}; }};
  for (const auto& fault : faults) {
    ASSERT_NE(next(), nullptr);
    now += Handover::kTimeForNode - 1ms;
    EXPECT_FALSE(advance());
    fault();
    EXPECT_FALSE(advance().value().confirmed);
    fresh = true;
    advance();
    EXPECT_EQ(lend(), nullptr);
    EXPECT_FALSE(handover.is_waiting());
  }
  ASSERT_NE(next(), nullptr);
  nodes.push_back({tree.best()->hash, tree.best()->height});
  EXPECT_TRUE(advance().value().confirmed);
  EXPECT_EQ(lend(), nullptr);
  EXPECT_TRUE(handover.is_outdated(view.tip().hash));
}

TEST_F(Templates, ASecondTipIsLentOnlyOnceANodeHasTheFirst) {
  ASSERT_NE(next(), nullptr);
  view.set_tip(*tree.best());
  const ledger::Entry& second = announce(view.tip());
  EXPECT_EQ(lend(), nullptr);
  EXPECT_EQ(handover.lend_tip(kPool, now).value().hash, view.tip().hash);
  grow_to(1);
  EXPECT_EQ(handover.lend_tip(kPool, now).value().hash, second.hash);
}

TEST_F(Templates, ASecondTipsTimeCountsFromWhenANodeHasTheFirst) {
  ASSERT_NE(next(), nullptr);
  view.set_tip(*tree.best());
  announce(view.tip());
  now += Handover::kTimeForNode - 1ms;
  grow_to(1);
  ASSERT_NE(lend(), nullptr);
  now += Handover::kTimeForNode - 1ms;
  EXPECT_FALSE(advance());
  now += 1ms;
  EXPECT_TRUE(advance());
}

TEST_F(Templates, ALoanOutlivesTheRefusalOfALaterTip) {
  const json first = next();
  view.set_tip(*tree.best());
  handover.on_refused(announce(view.tip()).hash);
  EXPECT_FALSE(advance());
  EXPECT_TRUE(handover.is_waiting());
  EXPECT_EQ(lend(), first);
}

TEST_F(Templates, ATemplateThatTrailsALateNodesTipIsStillOutdated) {
  ASSERT_NE(next(), nullptr);
  now += Handover::kTimeForNode - 1ms;
  grow_to(1);
  now += 100ms;
  advance();
  EXPECT_TRUE(handover.is_outdated(tree.root()->hash));
}

TEST_F(Templates, CallsWaitAtTheStartUntilTheRelaysAreHeardOrLate) {
  fresh = false;
  advance();
  now += Handover::kTimeForRelays - 1ms;
  advance();
  EXPECT_TRUE(handover.is_waiting());
  Handover heard = handover;
  heard.advance(nodes, true, now);
  EXPECT_FALSE(heard.is_waiting());
  now += 1ms;
  advance();
  EXPECT_FALSE(handover.is_waiting());
}

TEST_F(Templates, ATemplateShowsThatANodeHasTheParent) {
  view.set_tip(child_of(view.tip()));
  nodes = {{tree.root()->hash, 0}};
  show();
  announce(view.tip());
  EXPECT_NE(lend(), nullptr);
}

TEST_F(Templates, NoTipIsLentAgainstThePoolsOwnBlockOrBelowItsWorkOrWhileNotFresh) {
  handover.on_own_block({.parent = view.tip().hash});
  EXPECT_EQ(next(), nullptr);

  grow_to(1);
  show();
  handover.on_own_block(child_of(view.tip()).header);
  announce(view.tip());
  EXPECT_NE(lend(), nullptr);

  grow_to(2);
  show();
  handover.on_template(kPool, "other terms", {ledger::Hash{{1}}, 4}, now);
  announce(view.tip());
  EXPECT_EQ(lend(), nullptr);

  fresh = false;
  EXPECT_EQ(next(), nullptr);
}

TEST_F(Templates, ThePoolsOwnBlockCountsAlsoAfterItsRivalAndBesideAStaleOne) {
  grow_to(1);
  show();
  announce(view.tip());
  handover.on_own_block({.parent = view.tip().hash});
  handover.on_own_block({.parent = {{1}}});
  advance();
  EXPECT_EQ(lend(), nullptr);
  EXPECT_TRUE(handover.is_waiting());
}

TEST_F(Templates, TheLogSaysOnceForEachTipWhyThereIsNone) {
  const auto log = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(8);
  spdlog::default_logger()->sinks().push_back(log);
  handover.on_own_block({.parent = view.tip().hash});
  next();
  lend();
  announce(*tree.best());
  lend();
  fresh = false;
  next();
  spdlog::default_logger()->sinks().pop_back();
  using testing::HasSubstr;
  EXPECT_THAT(log->last_formatted(),
              testing::ElementsAre(HasSubstr("rival"), HasSubstr("parent"), HasSubstr("fresh")));
}

TEST_F(Templates, NoTipIsLentTwice) {
  ASSERT_NE(next(), nullptr);
  now += Handover::kTimeForNode;
  ASSERT_TRUE(advance());
  handover.on_tip(NewTip::of(*tree.best(), tree), now);
  advance();
  EXPECT_EQ(lend(), nullptr);
}

TEST_F(Templates, OneNodesRefusalForbidsALoanButOthersAreWaitedFor) {
  grow_to(1);
  show();
  handover.on_refused(announce(view.tip()).hash, false);
  advance();
  EXPECT_EQ(lend(), nullptr);
  EXPECT_TRUE(handover.is_waiting());
}

TEST_F(Templates, ADescendantConfirmsALoanAndALongerRivalDoesNot) {
  for (const bool is_rival : {false, true}) {
    ASSERT_NE(next(), nullptr);
    view.set_tip(child_of(is_rival ? child_of(view.tip(), 1) : *tree.best()));
    nodes = {{view.tip().hash, view.tip().height}};
    const Handover::EndedLoan loan = advance().value();
    EXPECT_EQ(loan.confirmed, !is_rival);
    EXPECT_FALSE(loan.overtaken);
  }
}

TEST_F(Templates, ExpiresMovesOnlyIfItIsATime) {
  for (const bool is_time : {false, true}) {
    grow_to(tree.best()->height);
    const int64_t expires = 120 + (is_time ? view.tip().header.time : 0);
    show({{"expires", expires}});
    now += 1000s;
    announce(view.tip());
    EXPECT_EQ(lend().at("expires"), expires + (is_time ? 1000 : 0));
  }
}

}  // namespace
}  // namespace tessera::bridge
