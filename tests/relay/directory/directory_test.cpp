#include "directory/directory.h"

#include <set>

#include "support/scratch.h"

namespace tessera::directory {
namespace {

using wire::Endpoint;

// AS N announces 20.N.0.0/16 and 40.N.0.0/16.
Endpoint host(int as, int network, int number = 1, int first = 20) {
  return *wire::parse_endpoint(fmt::format("{}.{}.{}.{}:8405", first, as, network, number));
}
int as_of(const Endpoint& port) { return port.address[13]; }
int as_number_of(const Endpoint& port) { return port.address[14]; }

class DirectoryTest : public testing::Test {
 protected:
  DirectoryTest() {
    std::string text;
    for (int as = 1; as < 256; ++as)
      text += fmt::format("20.{0}.0.0 16 {0}\n40.{0}.0.0 16 {0}\n", as);
    directory.set_map(std::make_shared<AsMap>(AsMap::read(std::array{folder.write("map", text)})));
  }
  bool add(const Endpoint& port) { return directory.add(port, ++owners, 200, now); }
  wire::NeighbourList sample(const Endpoint& asker, uint64_t id = 0) const {
    wire::NeighbourList list;
    directory.sample(asker, id, list, now);
    return list;
  }
  // Of all that 250 askers are given in that list.
  template <class List, class Predicate>
  double share(List wire::NeighbourList::* list, int as, Predicate predicate) const {
    double matching = 0;
    double all = 0;
    for (int network = 0; network < 250; ++network) {
      const wire::NeighbourList given = sample(host(as, network, 1, 40));
      matching += static_cast<double>(std::ranges::count_if(given.*list, predicate));
      all += static_cast<double>((given.*list).size());
    }
    return matching / all;
  }

  Scratch folder;
  static constexpr size_t kMostServers = 65'536;
  Directory directory{{1, 2}, kMostServers};
  Instant now{1h};
  uint64_t owners = 0;
};

TEST_F(DirectoryTest, NearOnesAreInTheAskersAsAndFarOnesInOthers) {
  for (int as = 1; as <= 50; ++as) {
    for (int network = 0; network < 10; ++network) add(host(as, network));
  }
  const wire::NeighbourList list = sample(host(7, 200, 1, 40));
  ASSERT_EQ(list.near.size(), 4);
  for (const Endpoint& port : list.near) EXPECT_EQ(as_of(port), 7);
  std::set<int> ases;
  for (const Endpoint& port : list.far) ases.insert(as_of(port));
  EXPECT_EQ(ases.size(), 8);
  EXPECT_FALSE(ases.contains(7));
}

TEST_F(DirectoryTest, WithoutAMapNearOnesShareTheLongestPrefix) {
  directory.set_map(nullptr);
  for (int as = 1; as <= 50; ++as) add(host(as, 0));
  for (const int network : {1, 2, 3, 200}) add(host(7, network));
  std::set<int> networks;
  for (const Endpoint& port : sample(host(7, 0, 9)).near) {
    EXPECT_EQ(as_of(port), 7);
    networks.insert(as_number_of(port));
  }
  EXPECT_THAT(networks, testing::ElementsAre(0, 1, 2, 3));
}

TEST_F(DirectoryTest, ANetworkGetsOneSampleWhateverItsAddressesAndTickets) {
  for (int as = 1; as <= 200; ++as) add(host(as, 0));
  const wire::NeighbourList first = sample(host(7, 9, 1), 1000);
  for (int number = 2; number < 200; ++number) {
    EXPECT_EQ(sample(host(7, 9, number), 1000 + number).far, first.far);
  }
  EXPECT_NE(sample(host(7, 10)).far, first.far);
}

TEST_F(DirectoryTest, AFewServersOnOneHostAreAllGivenButNeverToThemselves) {
  for (uint16_t port = 1; port <= 5; ++port)
    add(*wire::parse_endpoint(fmt::format("127.0.0.1:{}", port)));
  const wire::NeighbourList list = sample(*wire::parse_endpoint("127.0.0.1:9"), 3);
  std::multiset<int> ports;
  for (const Endpoint& port : list.near) ports.insert(port.port);
  for (const Endpoint& port : list.far) ports.insert(port.port);
  EXPECT_THAT(ports, testing::ElementsAre(1, 2, 4, 5));
  EXPECT_THAT(sample(*wire::parse_endpoint("[::1]:9")).near, testing::IsEmpty());
}

TEST_F(DirectoryTest, ThousandsOfServersInAFewNetworksCountAsAFewNetworks) {
  for (int as = 1; as <= 100; ++as) add(host(as, 0));
  for (int network = 1; network < 90; ++network) add(host(7, network));
  for (int network = 90; network < 100; ++network) {
    for (int number = 1; number <= 250; ++number) add(host(7, network, number));
  }
  const auto rented = [](const Endpoint& port) { return as_number_of(port) >= 90; };
  EXPECT_LT(share(&wire::NeighbourList::near, 7, rented), 0.2);
  EXPECT_LT(share(&wire::NeighbourList::far, 8, rented), 0.01);
}

TEST_F(DirectoryTest, OneHostTakesNeitherAllPlacesOfItsNetworkNorMostOfItsDraws) {
  Endpoint greedy = host(1, 1, 1);
  for (size_t i = 0; i < Directory::kMostInNetwork; ++i, ++greedy.port) ASSERT_TRUE(add(greedy));
  const Endpoint honest = host(1, 1, 2);
  EXPECT_TRUE(add(honest));
  EXPECT_FALSE(add(greedy));
  EXPECT_EQ(directory.size(), Directory::kMostInNetwork);
  EXPECT_EQ(directory.total_mbit(), 200 * Directory::kMostInNetwork);

  for (int network = 2; network < 5; ++network) add(host(1, network));
  // One in four is of that network, and half of those are the honest host's.
  EXPECT_GT(share(&wire::NeighbourList::near, 1, [&](auto& port) { return port == honest; }), 0.08);
}

TEST_F(DirectoryTest, LongListedServersAreLikelier) {
  for (int network = 0; network < 100; ++network) add(host(7, network));
  now += 100h;
  for (int network = 0; network < 200; ++network) add(host(7, network));
  EXPECT_GT(share(&wire::NeighbourList::near, 7,
                  [](const Endpoint& port) { return as_number_of(port) < 100; }),
            0.7);
}

TEST_F(DirectoryTest, AListingEndsUnlessItIsRenewed) {
  add(host(7, 1));
  add(host(7, 2));
  now += wire::kListingLife - 1s;
  add(host(7, 2));
  directory.sweep(now + 1s);
  EXPECT_THAT(sample(host(7, 3)).near, testing::ElementsAre(host(7, 2)));
  EXPECT_EQ(directory.total_mbit(), 200);
}

TEST_F(DirectoryTest, OneAllocationCannotFillTheTable) {
  add(host(7, 1));
  for (uint32_t i = 0; i < 70'000; ++i) {
    add(*wire::parse_endpoint(fmt::format("[2001:db8:{:x}::1]:{}", i % 65'536, 1 + i / 65'536)));
  }
  EXPECT_EQ(directory.size(), kMostServers);
  directory.sweep(now);
  EXPECT_TRUE(add(host(7, 2)));
  EXPECT_EQ(sample(host(7, 3)).near.size(), 2);
}

}  // namespace
}  // namespace tessera::directory
