#include "client_cli/hook.h"

#include "e2e/process.h"

namespace tessera::client_cli {
namespace {

TEST(Hook, RunsInOrderAfterAFailureAndValuesStayText) {
  const Scratch scratch;
  const std::string file = scratch.write("out", "");
  Hook hook("test", R"(printf '%s\n' "$HOME" >>"$FILE"; exit 1)");
  hook.trigger({{"FILE", file}, {"HOME", "$(echo a); `echo b` 'c'"}});
  hook.trigger({{"FILE", file}, {"HOME", "second"}});
  EXPECT_TRUE(
      e2e::eventually([&] { return read_text(file) == "$(echo a); `echo b` 'c'\nsecond\n"; }));
}

}  // namespace
}  // namespace tessera::client_cli
