// How a bridge gets its nodes' transactions, and which of them it sends ahead.
#include <boost/asio/io_context.hpp>

#include "bridge/ahead_sender.h"
#include "bridge/transaction_reader.h"
#include "runner/chains.h"

namespace tessera::bridge {
namespace {

using client::Audience;
using nlohmann::json;
using testing::ElementsAre;
using testing::IsEmpty;

// As Bitcoin Core writes them.
const json kStranger = json::parse(R"({"subver":"/a/","relaytxes":true,"network":"ipv4",
    "connection_type":"outbound-full-relay","minfeefilter":0.00001,"conntime":1000,
    "bytesrecv_per_msg":{"ping":32}})");
const json kEntry = json::parse(
    R"({"vsize":141,"fees":{"base":0.00000141,"modified":1},"time":1060,"unbroadcast":false})");

// A member that is null is taken out.
json changed(json object, std::string_view change) {
  object.merge_patch(json::parse(change));
  return object;
}

class Transactions : public testing::Test {
 protected:
  void answer(const std::string& method, std::string_view text, const char* key = "result") {
    const std::scoped_lock lock(mutex_);
    answers_[method] = {{"result", nullptr}};
    answers_[method][key] = json::parse(text);
  }
  void has(const std::vector<json>& peers, json entry = kEntry) {
    entry.emplace("wtxid", transaction->wtxid().hex());
    answer("getpeerinfo", json(peers).dump());
    answer("getmempoolentry", entry.dump());
  }
  void expect_private(std::string_view situation) {
    EXPECT_THAT(offer(false), IsEmpty()) << situation;
  }
  void run() {
    io.restart();
    io.run();
  }
  AheadSender sender(bool sends_all, size_t nodes = 1) {
    return {io.get_executor(), std::vector(nodes, &node), sends_all,
            [this](const auto& /*transactions*/, Audience to) { given.push_back(to); }};
  }
  std::vector<Audience> offer(bool sends_all, bool announced = true, size_t nodes = 1) {
    AheadSender ahead = sender(sends_all, nodes);
    ahead.offer({transaction}, announced);
    run();
    return std::exchange(given, {});
  }
  int times_read() {
    int count = 0;
    TransactionReader reader(io.get_executor(), {&node, &node}, [&](auto&&...) { ++count; });
    for (const uint64_t peer : {1, 2}) reader.want({transaction->txid(), peer});
    run();
    return count;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, json> answers_;
  const monitor::Server server_{
      *wire::parse_endpoint("127.0.0.1"), [this](const auto& request, const auto& reply) {
        const std::scoped_lock lock(mutex_);
        const auto found = answers_.find(json::parse(request.body)["method"]);
        reply(found == answers_.end() ? monitor::Response{503}
                                      : monitor::Response{200, found->second.dump()});
      }};

 protected:
  miner::Miner miner = small_miner();
  const ledger::TxPtr transaction = miner.spare_transactions(1000).front();
  boost::asio::io_context io;
  NodeRpc node{{{"127.0.0.1", server_.port()}, "/"}, {}};
  std::vector<Audience> given;
};

TEST_F(Transactions, WhatANodeAnnouncesToStrangersIsPublic) {
  has({kStranger, kStranger});
  EXPECT_THAT(offer(false), ElementsAre(Audience::everyone));
  EXPECT_THAT(offer(true), ElementsAre(Audience::everyone));
  EXPECT_THAT(offer(false, false), IsEmpty());
  EXPECT_THAT(offer(true, false), ElementsAre(Audience::relays));
  EXPECT_THAT(offer(false, true, 0), IsEmpty());
  EXPECT_THAT(offer(true, true, 0), ElementsAre(Audience::relays));
}

TEST_F(Transactions, AnyOtherIsPrivateAndLeavesOnlyIfAllAreToBeSent) {
  expect_private("no answer");
  answer("getpeerinfo", "9");
  expect_private("no list");
  EXPECT_THAT(offer(true), ElementsAre(Audience::relays));
  for (const std::string_view change :
       {R"({"subver":"/tessera-bridge/"})", R"({"relaytxes":false})",
        R"({"network":"not_publicly_routable"})", R"({"connection_type":"manual"})",
        R"({"connection_type":"inbound"})", R"({"minfeefilter":0.00001001})",
        R"({"minfeefilter":null,"feefilter":1})", R"({"conntime":1001})",
        R"({"bytesrecv_per_msg":{"filterload":40}})"}) {
    has({kStranger, changed(kStranger, change)});
    expect_private(change);
  }
  for (const std::string_view change :
       {R"({"fees":{"base":0.00000140}})", R"({"unbroadcast":true})", R"({"vsize":0})",
        R"({"vsize_adjusted":142})"}) {
    has({kStranger, kStranger}, changed(kEntry, change));
    expect_private(change);
  }
}

TEST_F(Transactions, WhatANodeDoesNotReportProvesNothing) {
  const auto without = [](json object, const std::string& key) {
    object.erase(key);
    return object;
  };
  for (const auto& field : without(kStranger, "subver").get<json::object_t>()) {
    has({kStranger, without(kStranger, field.first)});
    expect_private(field.first);
  }
  for (const auto& field : kEntry.items()) {
    has({kStranger, kStranger}, without(kEntry, field.key()));
    expect_private(field.key());
  }
}

TEST_F(Transactions, AProofIsOfOneWitnessAlone) {
  for (const json& wtxid : {json(ledger::Hash().hex()), json()}) {
    json entry = kEntry;
    entry["wtxid"] = wtxid;
    has({kStranger, kStranger}, entry);
    expect_private(wtxid.dump());
  }
}

TEST_F(Transactions, TheSizeMayHaveTheNameThatBitcoinCore32GivesIt) {
  has({kStranger, kStranger}, changed(kEntry, R"({"vsize":null,"vsize_adjusted":141})"));
  EXPECT_THAT(offer(false), ElementsAre(Audience::everyone));
}

TEST_F(Transactions, ItTakesMoreStrangersThanThePoolHasNodes) {
  has({kStranger, kStranger});
  EXPECT_THAT(offer(false, true, 2), IsEmpty());
  has({kStranger, kStranger, kStranger});
  EXPECT_THAT(offer(false, true, 2), ElementsAre(Audience::everyone));
}

TEST_F(Transactions, NoAnswerFromBeforeAnAnnouncementMakesItPublic) {
  has({kStranger, kStranger});
  AheadSender ahead = sender(true);
  ahead.offer({transaction}, true);
  while (given.empty()) io.run_one();
  has({});
  ahead.offer({transaction}, true);
  io.run();
  EXPECT_THAT(given, ElementsAre(Audience::everyone, Audience::relays));
}

TEST_F(Transactions, OneIsReadOnceAndOnlyIfTheAnswerIsThatOne) {
  answer("getrawtransaction", json(to_hex(transaction->bytes())).dump());
  EXPECT_EQ(times_read(), 1);
  answer("getrawtransaction", R"("00")");
  EXPECT_EQ(times_read(), 0);
  answer("getrawtransaction", R"({"code":-5,"message":"No such transaction"})", "error");
  EXPECT_EQ(times_read(), 0);
}

}  // namespace
}  // namespace tessera::bridge
