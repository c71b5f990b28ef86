#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "support/scratch.h"

namespace tessera {
namespace {

TEST(Files, AFileIsReadUpToItsLimitAndRefusedByNameBeyondIt) {
  const Scratch scratch;
  const auto file = scratch.write("ten", "0123456789");
  EXPECT_EQ(read_text(file, 10), "0123456789");
  EXPECT_THAT([&] { read_file(file, 9); }, Refuses("ten is too large: the limit is 9 bytes"));
  std::filesystem::resize_file(file, uint64_t{1} << 40);
  EXPECT_THAT([&] { read_file(file); }, Refuses("ten is too large: the limit is 16 MiB"));
}

TEST(Files, DevicesAndPipesThatNobodyWritesToAreRefused) {
  const Scratch scratch;
  ASSERT_EQ(mkfifo((scratch / "pipe").c_str(), 0600), 0);
  EXPECT_THAT([&] { read_file(scratch / "pipe"); }, Refuses("pipe is a pipe"));
  EXPECT_THAT([] { read_file("/dev/zero"); }, Refuses("/dev/zero is a device"));
  EXPECT_EQ(read_text("/dev/null"), "");
}

TEST(Files, APipeIsReadUpToTheSameLimit) {
  const auto through_pipe = [](std::string_view text, size_t limit) {
    std::array<int, 2> ends{};
    checked(pipe(ends.data()), "pipe");
    const Descriptor reader(ends[0]);
    const std::jthread writing([text, writer = Descriptor(ends[1])] {
      checked(write(writer.get(), text.data(), text.size()), "write");
    });
    return read_text(fmt::format("/dev/fd/{}", reader.get()), limit);
  };
  EXPECT_EQ(through_pipe("four", 4), "four");
  EXPECT_THAT([&] { through_pipe("four", 3); }, Refuses("is too large"));
}

}  // namespace
}  // namespace tessera
