#include "notify/notifier.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <zmq_addon.hpp>

#include "e2e/process.h"
#include "notify/subscriber_limit.h"
#include "runner/chains.h"
#include "support/known_bug.h"

namespace tessera::notify {
namespace {

using Parts = std::vector<std::string>;
using testing::ElementsAre;

class NotifierTest : public testing::Test {
 protected:
  const ledger::Entry& add(const ledger::BlockPtr& block) {
    tree.add(block->header(), WallTime::max());
    return *tree.find(block->hash());
  }
  // The topic, and the other parts in hexadecimal.
  Parts receive() {
    std::vector<zmq::message_t> message;
    if (!zmq::recv_multipart(subscriber, std::back_inserter(message))) return {};
    Parts parts{message.at(0).to_string()};
    for (const auto& part : std::span(message).subspan(1)) {
      parts.push_back(to_hex(bytes_of_text(part.to_string_view())));
    }
    return parts;
  }
  // What is published before a subscription has arrived is lost. Returns how many blocks it took,
  // which is two at least.
  uint32_t subscribe(Notifier& notifier) {
    subscriber.set(zmq::sockopt::subscribe, "");
    subscriber.set(zmq::sockopt::rcvtimeo, 50);
    subscriber.connect(address);
    uint32_t count = 0;
    do {
      notifier.on_tip_announced(add(chain.at(count++)));
    } while (receive().empty() || count < 2);
    while (!receive().empty()) continue;
    subscriber.set(zmq::sockopt::rcvtimeo, 60'000);
    return count;
  }
  std::string next_of(std::string_view topic) {
    Parts parts = receive();
    while (!parts.empty() && parts[0] != topic) parts = receive();
    return parts.empty() ? "" : parts[1];
  }
  static void remind(Notifier& notifier) {
    notifier.owe_notices(false);
    notifier.on_nodes_tip(std::nullopt);
  }
  NodesTip at_node(size_t index) { return {add(chain.at(index)), chain[index]}; }
  void at_relays(Notifier& notifier, size_t index) {
    notifier.on_block(chain.at(index), add(chain[index]));
    notifier.on_tip(add(chain[index]));
  }
  // The next three messages.
  void expect_all_topics_of(size_t index) {
    const ledger::Block& block = *chain.at(index);
    EXPECT_THAT(receive(), ElementsAre("hashblock", block.hash().hex(), testing::_));
    EXPECT_THAT(receive(),
                ElementsAre("tipheader", testing::StartsWith(to_hex(bytes_of(block.header()))),
                            testing::_));
    EXPECT_THAT(receive(), ElementsAre("rawblock", to_hex(block.bytes()), testing::_));
  }

  Scratch scratch;
  std::string address = "ipc://" + (scratch / "zmq").string();
  std::vector<ledger::BlockPtr> chain = small_miner(1, 2000).prefix();
  ledger::HeaderTree tree{kRegtest};
  zmq::context_t context;
  zmq::socket_t subscriber{context, zmq::socket_type::sub};
};

TEST_F(NotifierTest, AStoredNoticeOfNoRealBlockGivesWay) {
  const ledger::Entry& real = add(chain[0]);
  const auto kept_after = [&](const ledger::Entry& entry) {
    LastNotice(scratch / "noticed", tree.root()->hash).keep(entry);
    return LastNotice(scratch / "noticed", tree.root()->hash).stored().value_or(ledger::Entry{});
  };
  ledger::Entry false_work = real;
  false_work.work.words[1] = 1;
  const ledger::Entry false_header{.hash = real.hash, .work = real.work + real.work};
  for (const ledger::Entry& spoilt : {false_work, false_header}) {
    EXPECT_EQ(kept_after(spoilt).work, ledger::Work{});
    EXPECT_EQ(kept_after(real).work, real.work);
  }
}

TEST_F(NotifierTest, PublishesTheHashBeforeTheBodyAndEachOnce) {
  Notifier notifier({.zmq = address}, {});
  const uint32_t count = subscribe(notifier);
  notifier.on_block(chain[0], add(chain[0]));  // What comes before the first tip is no news.
  notifier.on_tip(add(chain[count - 1]));

  const ledger::BlockPtr& block = chain[count];
  const ledger::Entry& entry = add(block);
  notifier.on_tip_announced(entry);
  EXPECT_THAT(receive(), ElementsAre("hashblock", block->hash().hex(), to_hex(bytes_of(count))));
  EXPECT_THAT(receive(),
              ElementsAre("tipheader", to_hex(bytes_of(entry.header)) + to_hex(bytes_of(count + 1)),
                          to_hex(bytes_of(count))));
  notifier.on_block(chain[0], add(chain[0]));  // An old one that comes first is no news.
  notifier.on_block(block, entry);
  remind(notifier);
  EXPECT_THAT(receive(), ElementsAre("hashblock", block->hash().hex(), testing::_))
      << "The body waits for the tip's record.";
  EXPECT_EQ(receive().at(0), "tipheader");
  notifier.on_tip(entry);
  EXPECT_THAT(receive(), ElementsAre("rawblock", to_hex(block->bytes()), "00000000"));
  notifier.on_block(chain[0], add(chain[0]));
  notifier.on_block(chain[count + 1], add(chain[count + 1]));
  EXPECT_THAT(receive(), ElementsAre("hashblock", chain[count + 1]->hash().hex(), testing::_));
}

TEST_F(NotifierTest, EachTipsBodyIsPublishedThoughItsChildCameFirst) {
  Notifier notifier({.zmq = address}, {});
  const uint32_t count = subscribe(notifier);
  const std::array blocks{chain[count], chain[count + 1]};
  const std::array entries{&add(blocks[0]), &add(blocks[1])};
  for (const size_t i : {1, 0}) notifier.on_block(blocks.at(i), *entries.at(i));
  for (const ledger::Entry* entry : entries) notifier.on_tip(*entry);
  for (const auto& block : blocks) ASSERT_EQ(next_of("rawblock"), to_hex(block->bytes()));
}

TEST_F(NotifierTest, ALongRunThatHasWaitedForOneSyncEndsWithItsTipAndTheCountShowsTheGap) {
  Notifier notifier({.zmq = address}, {});
  const uint32_t count = subscribe(notifier);
  notifier.on_tip(add(chain[count - 1]));
  const auto run = std::span(chain).subspan(count);
  for (const ledger::BlockPtr& block : run) add(block);
  notifier.on_tip_announced(add(run.back()));
  for (const ledger::BlockPtr& block : run) notifier.on_block(block, add(block));
  notifier.on_tip(add(run.back()));
  ASSERT_EQ(next_of("rawblock"), to_hex(run[0]->bytes()));
  for (uint32_t last = 0; last + 1 < run.size();) {
    const Parts parts = receive();
    ASSERT_EQ(parts.size(), 3);
    const auto number = Reader(*from_hex(parts[2])).get<uint32_t>();
    ASSERT_GT(number, std::exchange(last, number));
    ASSERT_EQ(parts[1], to_hex(chain.at(count + number)->bytes()));
  }
}

TEST_F(NotifierTest, ABurstOfTipsEndsWithItsLastOnEveryTopic) {
  Notifier notifier({.zmq = address}, {});
  const uint32_t count = subscribe(notifier);
  for (size_t i = count; i < chain.size(); ++i) at_relays(notifier, i);
  std::map<std::string, std::string> last;
  while (last["rawblock"] != to_hex(chain.back()->bytes())) {
    const Parts parts = receive();
    ASSERT_EQ(parts.size(), 3);
    last[parts[0]] = parts[1];
  }
  EXPECT_EQ(last["hashblock"], chain.back()->hash().hex());
  EXPECT_THAT(last["tipheader"], testing::StartsWith(to_hex(bytes_of(chain.back()->header()))));
}

TEST_F(NotifierTest, ANodesTipIsToldOnceAndNothingLowerFollows) {
  Notifier notifier({.zmq = address}, {});
  const uint32_t next = subscribe(notifier);
  add(chain[next]);
  const NodesTip ahead = at_node(next + 1);
  EXPECT_TRUE(notifier.on_nodes_tip(NodesTip{ahead.entry}));
  EXPECT_FALSE(notifier.on_nodes_tip(ahead));
  expect_all_topics_of(next + 1);
  for (const size_t i : {next, next + 1, next + 2}) at_relays(notifier, i);
  expect_all_topics_of(next + 2);

  notifier.owe_notices(false);
  EXPECT_FALSE(notifier.on_nodes_tip(ahead)) << "The node is behind by now.";
  expect_all_topics_of(next + 2);
}

TEST_F(NotifierTest, TheNodeSuppliesTheBodyOfATipThatWasOnlyAnnounced) {
  Notifier notifier({.zmq = address}, {});
  const uint32_t next = subscribe(notifier);
  notifier.on_tip_announced(add(chain[next]));
  notifier.on_nodes_tip(at_node(next));
  expect_all_topics_of(next);
}

TEST_F(NotifierTest, ANodeOnARejectedBranchSilencesNoTipOfTheRelays) {
  Notifier notifier({.zmq = address}, {});
  const uint32_t next = subscribe(notifier);
  notifier.on_nodes_tip(NodesTip{.entry = {.hash = {{1}}, .height = 5000}, .is_rejected = true});
  EXPECT_EQ(receive().at(0), "hashblock");
  at_relays(notifier, next);
  expect_all_topics_of(next);
}

TEST_F(NotifierTest, ARivalIsNewsUntilOneOfThemIsTheTip) {
  Notifier notifier({.zmq = address}, {});
  const uint32_t count = subscribe(notifier);
  const ledger::Entry& winner = add(chain[count]);
  ledger::Entry withheld = winner;
  withheld.hash = {{1}};
  notifier.on_tip_announced(withheld);
  notifier.on_block(chain[count], winner);
  notifier.on_tip(winner);
  notifier.on_tip_announced(withheld);
  remind(notifier);
  notifier.on_tip_announced(add(chain[count + 1]));
  for (const auto& hash : {withheld.hash, winner.hash, winner.hash, chain[count + 1]->hash()})
    ASSERT_EQ(next_of("hashblock"), hash.hex());
}

TEST_F(NotifierTest, TheHeadersHookHasAllThatAPoolNeeds) {
  const std::string file = scratch.write("out", "");
  Notifier notifier(
      {.on_header = "echo $TESSERA_HEIGHT $TESSERA_HASH $TESSERA_PARENT $TESSERA_HEADER >" + file},
      {});
  notifier.on_tip_announced(add(chain[0]));
  const std::string line =
      fmt::format("1 {} {} {}\n", chain[0]->hash().hex(), kRegtest.genesis.hash().hex(),
                  to_hex(chain[0]->bytes().first(80)));
  EXPECT_TRUE(e2e::eventually([&] { return read_text(file) == line; }));
}

TEST_F(NotifierTest, ConnectionsThatPileUpLeaveTheOldestAndTheNewest) {
  zmq::socket_t publisher(context, zmq::socket_type::pub);
  publisher.set(zmq::sockopt::handshake_ivl, 0);  // The library itself then ends none of them.
  const SubscriberLimit limit(context, publisher, 4);
  publisher.bind(address);
  sockaddr_un to{.sun_family = AF_UNIX};
  (scratch / "zmq").string().copy(to.sun_path, sizeof to.sun_path - 1);
  std::vector<Descriptor> links;
  for (int i = 0; i < 20; ++i) {
    const int link = links.emplace_back(socket(AF_UNIX, SOCK_STREAM, 0)).get();
    ASSERT_EQ(connect(link, reinterpret_cast<sockaddr*>(&to), sizeof to), 0);
  }
  const auto open = [&] {
    std::vector<int> numbers;
    std::array<char, 64> greeting{};
    for (int i = 0; i < 20; ++i) {
      if (recv(links[i].get(), greeting.data(), greeting.size(), MSG_DONTWAIT) != 0)
        numbers.push_back(i);
    }
    return numbers;
  };
  EXPECT_TRUE(e2e::eventually([&] { return open().size() <= 4; }));
  EXPECT_THAT(open(), ElementsAre(0, 1, 18, 19));
}

TEST(KeptBytes, LeavesOutAHeartbeatButNothingThatComesWithOne) {
  KeptBytes kept;
  uint64_t received = 0;
  uint64_t written = 0;
  const auto pass = [&](uint64_t in, uint64_t out) {
    return kept.count(received += in, written += out);
  };
  EXPECT_EQ(pass(100, 90), 100);
  EXPECT_EQ(pass(9, 7), 100);
  EXPECT_EQ(pass(25, 23), 100);
  EXPECT_EQ(pass(11, 7), 111) << "An empty part follows it.";
  EXPECT_EQ(pass(2, 0), 113);
  EXPECT_EQ(pass(1002, 1000), 1115) << "It answers a block with as much.";
}

TEST_F(NotifierTest, ABadAddressIsNamed) {
  EXPECT_THAT([] { Notifier({.zmq = "tcp://127.0.0.1:port"}, {}); }, Refuses("127.0.0.1:port"));
}

}  // namespace
}  // namespace tessera::notify
