#include "client_cli/output.h"

#include <fcntl.h>

#include <future>

#include "support/scratch.h"

namespace tessera::client_cli {
namespace {

class OutputTest : public testing::Test {
 protected:
  OutputTest() {
    std::array<int, 2> ends{};
    checked(pipe(ends.data()), "pipe");
    reading = Descriptor(ends[0]);
    writing = Descriptor(ends[1]);
  }
  Descriptor reading;
  Descriptor writing;
};

TEST_F(OutputTest, AReaderThatStallsHoldsNothingUpAndMissesNoLine) {
  Output output({}, writing.get());
  std::string expected;
  for (int line = 0; line < 100'000; ++line) {
    output.print(std::to_string(line));
    expected += std::to_string(line) + '\n';
  }
  EXPECT_FALSE(output.is_written(10ms));
  std::string text(expected.size(), '\0');
  for (size_t done = 0; done < text.size();) {
    done += checked(read(reading.get(), &text[done], text.size() - done), "read");
  }
  EXPECT_TRUE(text == expected);
  EXPECT_TRUE(output.is_written(1h));
}

TEST(EndOfFile, WhatAPowerCutHasLeftGoesAndAnotherProgramsTextStays) {
  const Scratch scratch;
  const std::string line = R"({"event":"tip"})" + std::string("\n");
  const std::string zeros(100'000, '\0');
  const std::string torn = line + line.substr(0, 4);
  for (const auto& [before, after] : {std::pair(line, line),
                                      {line + zeros, line},
                                      {torn + zeros, line},
                                      {line.substr(0, 12), ""},
                                      {line + "notes", line + "notes\n"}}) {
    write_file(scratch / "lines", bytes_of_text(before));
    const Descriptor file(open((scratch / "lines").c_str(), O_WRONLY | O_APPEND));
    mend_end_of_file(file.get());
    EXPECT_EQ(read_text(scratch / "lines"), after);
  }
}

TEST_F(OutputTest, AStopDoesNotWaitForRoomAndItsLinesCountAsUnwritten) {
  Output output({}, writing.get());
  const std::string line(Output::kMostWaitingBytes, 'x');
  for (int count = 0; count < 3; ++count) output.print(line, [&] { return count == 2; });
  std::string text(line.size(), '\0');
  for (size_t done = 0; done < 2 * (line.size() + 1);)
    done += checked(read(reading.get(), text.data(), text.size()), "read");
  EXPECT_FALSE(output.is_written(1h));
}

TEST_F(OutputTest, AReaderThatIsGoneIsAnErrorAndNoSignal) {
  std::promise<void> failed;
  Output output([&] { failed.set_value(); }, writing.get());
  reading = {};
  output.print("line");
  failed.get_future().wait();
  EXPECT_FALSE(output.is_written(1h));
  EXPECT_THROW(output.throw_if_failed(), std::system_error);
}

}  // namespace
}  // namespace tessera::client_cli
