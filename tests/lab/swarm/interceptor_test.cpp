#include "swarm/interceptor.h"

#include <gtest/gtest.h>

#include "wire/carried.h"

namespace tessera::swarm {
namespace {

TEST(Interceptor, TamperingChangesOneByteOfEachDatagram) {
  PacketPool pool;
  Packet& train = *pool.copy_of(Bytes(3 * 100 + 1));
  train.stride = 100;
  Interceptor(SmallDice(1, 0)).tamper(train);
  for (size_t offset = 0; offset < train.size; offset += train.stride) {
    EXPECT_EQ(std::ranges::count_if(train.datagram_at(offset), std::identity()), 1);
  }
}

TEST(Interceptor, TamperingBreaksTheSealOfEachCarriedDatagram) {
  PacketPool pool;
  Interceptor interceptor(SmallDice(1, 0));
  const Bytes sealed(80);
  wire::DatagramBuffer buffer;
  const ByteView carried = wire::Carried::of(sealed, 0, 0).for_carrier(buffer);
  for (int i = 0; i < 100; ++i) {
    Packet* packet = pool.copy_of(carried);
    interceptor.tamper(*packet);
    ASSERT_EQ(std::ranges::count_if(packet->bytes().last(sealed.size()), std::identity()), 1);
    ASSERT_FALSE(std::ranges::equal(packet->bytes().first(sizeof(wire::CarriedHead)),
                                    carried.first(sizeof(wire::CarriedHead))));
    pool.give_back(packet);
  }
}

TEST(Interceptor, ReplaysOnlyWhatCrossedThatPathInThatDirection) {
  PacketPool pool;
  Interceptor interceptor(SmallDice(1, 0));
  const Bytes notice{wire::kVersion, uint8_t(wire::Type::notice) | wire::kToClient, 1};
  Packet& data = *pool.copy_of(Bytes{wire::kVersion, uint8_t(wire::Type::data)});
  interceptor.remember(data, Direction::to_client);
  EXPECT_EQ(interceptor.earlier(data, Direction::to_client).size(), 2);
  EXPECT_TRUE(interceptor.earlier(data, Direction::from_client).empty());
  EXPECT_TRUE(interceptor.earlier_announcement(data).empty());

  interceptor.remember(*pool.copy_of(notice), Direction::to_client);
  EXPECT_TRUE(std::ranges::equal(interceptor.earlier_announcement(data), notice));
  data.peer.index = 1;
  EXPECT_TRUE(interceptor.earlier(data, Direction::to_client).empty());
}

}  // namespace
}  // namespace tessera::swarm
