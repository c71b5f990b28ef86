#include "base/hook.h"

#include "e2e/process.h"

namespace tessera::notify {
namespace {

TEST(Hook, RunsInOrderAfterAFailureAndValuesStayText) {
  const Scratch scratch;
  const std::string file = scratch.write("out", "");
  Hook hook("test", R"(printf '%s\n' "$HOME" >>"$FILE"; exit 1)", Hook::Runs::each);
  hook.trigger({{"FILE", file}, {"HOME", "$(echo a); `echo b` 'c'"}});
  hook.trigger({{"FILE", file}, {"HOME", "second"}});
  EXPECT_TRUE(
      e2e::eventually([&] { return read_text(file) == "$(echo a); `echo b` 'c'\nsecond\n"; }));
}

TEST(Hook, ThatSkipsRunsOnceMoreForTheNewestOfABurst) {
  const Scratch scratch;
  const std::string file = scratch.write("out", "");
  Hook hook("test", R"(echo $N >>"$FILE"; until [ -e "$FILE.go" ]; do sleep 0.01; done)",
            Hook::Runs::newest);
  hook.trigger({{"FILE", file}, {"N", "0"}});
  ASSERT_TRUE(e2e::eventually([&] { return read_text(file) == "0\n"; }));
  for (int n = 1; n <= 100; ++n) hook.trigger({{"FILE", file}, {"N", std::to_string(n)}});
  scratch.write("out.go", "");
  EXPECT_TRUE(e2e::eventually([&] { return read_text(file) == "0\n100\n"; }));
}

}  // namespace
}  // namespace tessera::notify
