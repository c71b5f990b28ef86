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

  Scratch scratch;
  std::string address = "ipc://" + (scratch / "zmq").string();
  std::vector<ledger::BlockPtr> chain = small_miner(1, 2000).prefix();
  ledger::HeaderTree tree{kRegtest};
  zmq::context_t context;
  zmq::socket_t subscriber{context, zmq::socket_type::sub};
};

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
  notifier.repeat_hash({});
  EXPECT_THAT(receive(), ElementsAre("hashblock", block->hash().hex(), testing::_))
      << "The body waits for the tip's record.";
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

TEST_F(NotifierTest, ALongRunThatHasWaitedForOneSyncIsPublishedWhole) {
  Notifier notifier({.zmq = address}, {});
  const uint32_t count = subscribe(notifier);
  notifier.on_tip(add(chain[count - 1]));
  const auto run = std::span(chain).subspan(count);
  for (const ledger::BlockPtr& block : run) add(block);
  notifier.on_tip_announced(add(run.back()));
  for (const ledger::BlockPtr& block : run) notifier.on_block(block, add(block));
  notifier.on_tip(add(run.back()));
  ASSERT_EQ(next_of("rawblock"), to_hex(run[0]->bytes()));
  subscriber.set(zmq::sockopt::rcvtimeo, 5000);
  known_bug("bridge-409", [&] {
    for (const ledger::BlockPtr& block : run.subspan(1))
      ASSERT_EQ(next_of("rawblock"), to_hex(block->bytes()));
  });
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
  notifier.repeat_hash({});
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

TEST_F(NotifierTest, ABadAddressIsNamed) {
  EXPECT_THAT([] { Notifier({.zmq = "tcp://127.0.0.1:port"}, {}); }, Refuses("127.0.0.1:port"));
}

}  // namespace
}  // namespace tessera::notify
