// Which blocks get room beyond a carrier's rations.
#include "neighbours/carrier.h"

#include "neighbours/no_client.h"

namespace tessera::neighbours {
namespace {

// Two branches from the genesis block. The hard one's blocks have sixteen times the work.
class UnevenBranches : public testing::Test, protected BareSetup {
 protected:
  UnevenBranches() : BareSetup({.chain = ledger::ChainParams::regtest()}) {}

  static ledger::Header child_of(const ledger::Entry& parent, uint32_t bits) {
    ledger::Header header{
        .version = 4, .parent = parent.hash, .time = parent.header.time + 1, .bits = bits};
    miner::solve(header);
    return header;
  }
  const ledger::Entry& grow(int count, uint32_t bits) {
    const ledger::Entry* end = tree.root();
    while (count-- > 0) {
      const ledger::Header header = child_of(*end, bits);
      end = tree.add_checked(header, header.hash());
    }
    return *end;
  }
  bool takes_a_child_of(const ledger::Entry& parent) {
    EXPECT_CALL(client, tip).WillRepeatedly(testing::ReturnRef(*tree.best()));
    return carrier.is_new(child_of(parent, parent.header.bits));
  }

  const uint32_t easy = roster->chain.pow_limit_bits;
  const uint32_t hard = ledger::scale_target(easy, 1, 16, easy);
  ServingPort port{out, 10, {1'000'000, {}}, {}};
  Carrier carrier{setup, port};
};

TEST_F(UnevenBranches, ABlockThatWouldOvertakeALongerOneIsNew) {
  grow(170, easy);
  EXPECT_TRUE(takes_a_child_of(grow(10, hard)));
}

TEST_F(UnevenBranches, ACheapBlockOnALongerOneThatIsFarBehindIsNot) {
  grow(30, hard);
  EXPECT_FALSE(takes_a_child_of(grow(170, easy)));
}

}  // namespace
}  // namespace tessera::neighbours
