// Tests run side by side, and one could take a port of another's relay while that is down. So each
// process has a network of its own, if it has the privilege.
#include <gtest/gtest.h>
#include <sched.h>

#include <cstdlib>

namespace tessera::e2e {
namespace {

class OwnNetwork : public testing::Environment {
 public:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) return;
    ASSERT_EQ(std::system("ip link set lo up"), 0);  // NOLINT(bugprone-command-processor)
  }
};

const testing::Environment* const kOwnNetwork = testing::AddGlobalTestEnvironment(new OwnNetwork);

}  // namespace
}  // namespace tessera::e2e
