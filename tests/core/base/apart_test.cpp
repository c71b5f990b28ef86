#include "base/apart.h"

#include <gtest/gtest.h>

#include <optional>
#include <set>
#include <thread>

namespace tessera {
namespace {

using Cores = std::set<int>;

Cores own_cores() {
  cpu_set_t set;
  EXPECT_EQ(sched_getaffinity(0, sizeof set, &set), 0);
  Cores cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.insert(core);
  }
  return cores;
}

void stay_on(const Cores& cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  ASSERT_EQ(sched_setaffinity(0, sizeof set, &set), 0);
}

class KeptApart : public testing::Test {
 protected:
  ~KeptApart() override { stay_on(all); }

  Cores after_a_wake_from(int core) {
    std::thread([&] {
      stay_on({core});
      apart.keep_off_my_core();
    }).join();
    return own_cores();
  }

  const Cores all = own_cores();
  const int first = *all.begin();
  const int last = *all.rbegin();
  Apart apart;
  std::optional<Apart::Member> member{std::in_place, apart};
};

TEST_F(KeptApart, AThreadLacksOnlyItsLastWakersCoreAndOnlyWhileItIsAMember) {
  for (const int core : {first, last}) {
    Cores rest = all;
    if (all.size() >= Apart::kLeastCores) rest.erase(core);
    EXPECT_EQ(after_a_wake_from(core), rest);
  }
  member.reset();
  EXPECT_EQ(own_cores(), all);
}

TEST_F(KeptApart, AThreadThatIsConfinedToAFewCoresKeepsJustThose) {
  after_a_wake_from(*std::next(all.begin(), std::ssize(all) / 2));
  const Cores few{first, last};
  stay_on(few);
  EXPECT_EQ(after_a_wake_from(first), few);
  member.reset();
  EXPECT_EQ(own_cores(), few);
}

}  // namespace
}  // namespace tessera
