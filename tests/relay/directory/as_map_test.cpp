#include "directory/as_map.h"

#include <boost/iostreams/device/back_inserter.hpp>
#include <boost/iostreams/filter/gzip.hpp>
#include <boost/iostreams/filtering_stream.hpp>
#include <random>

#include "support/scratch.h"

namespace tessera::directory {
namespace {

std::string gzip(std::string_view text, size_t times = 1) {
  namespace io = boost::iostreams;
  std::string packed;
  io::filtering_ostream out;
  out.push(io::gzip_compressor(io::gzip::best_speed));
  out.push(io::back_inserter(packed));
  for (size_t i = 0; i < times; ++i) out << text;
  out.reset();
  return packed;
}

class AsMapTest : public testing::Test {
 protected:
  AsMap read(std::string_view text) const {
    return AsMap::read(std::array{folder_.write("map.pfx2as", text)});
  }
  static std::optional<uint32_t> find(const AsMap& map, std::string_view address) {
    return map.find(wire::network_of(*wire::parse_endpoint(address)));
  }

  Scratch folder_;
};

constexpr std::string_view kSample =
    "8.0.0.0\t9\t3356\n8.8.8.0\t24\t15169\n8.8.8.128\t25\t666\n9.9.9.0\t24\t19281_42\n"
    "10.0.0.0\t16\t7,8\n2001:db8::\t32\t64500\n2001:db8:5::\t48\t64501\n";

TEST_F(AsMapTest, ReadsTheFileAsPublishedAndAsPeopleSaveIt) {
  std::string edited = "\xEF\xBB\xBF# from CAIDA\r\n\r\n";
  for (const char c : kSample) edited += c == '\t' ? "  " : c == '\n' ? "\r\n" : std::string(1, c);
  for (const std::string& text : {std::string(kSample), gzip(kSample), edited}) {
    const AsMap map = read(text);
    EXPECT_EQ(find(map, "8.8.8.200"), 15169);
    EXPECT_EQ(find(map, "8.8.9.1"), 3356);
    EXPECT_EQ(find(map, "8.128.0.1"), std::nullopt);
    EXPECT_EQ(find(map, "9.9.9.9"), 19281);
    EXPECT_EQ(find(map, "10.0.255.1"), 7);
    EXPECT_EQ(find(map, "[2001:db8:5::1]"), 64501);
    EXPECT_EQ(find(map, "[2001:db8:6::1]"), 64500);
    EXPECT_EQ(find(map, "[800::1]"), std::nullopt);
  }
}

TEST_F(AsMapTest, AgreesWithASearchOfEveryPrefix) {
  std::mt19937 random(7);
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> prefixes;  // by length and start
  for (uint32_t as = 1; as <= 300; ++as) {
    const uint32_t length = 14 + random() % 11;
    prefixes[{length, (0x0a000000 | (random() & 0x3ffff)) >> (32 - length) << (32 - length)}] = as;
  }
  const auto text_of = [](uint32_t a) {
    return fmt::format("10.{}.{}.0", a >> 16 & 255, a >> 8 & 255);
  };
  std::string text;
  for (const auto& [prefix, as] : prefixes) {
    text += fmt::format("{}\t{}\t{}\n", text_of(prefix.second), prefix.first, as);
  }
  const AsMap map = read(text);
  for (uint32_t address = 0x0a000000; address < 0x0a050000; address += 256) {
    std::optional<uint32_t> longest;
    for (const auto& [prefix, as] : prefixes) {
      if ((address ^ prefix.second) >> (32 - prefix.first) == 0) longest = as;
    }
    ASSERT_EQ(find(map, text_of(address)), longest) << text_of(address);
  }
}

TEST_F(AsMapTest, RefusesABadFileByNameAndLine) {
  for (const std::string line : {"1.0.0.0\t33\t1", "1.0.0\t8\t1", "1.0.0.0\t8", "1.0.0.0\t8\tAS1",
                                 "1.0.0.0\t8\t4294967296", "1.0.0.0\t8\t1\t2"}) {
    EXPECT_THAT([&] { read("2.0.0.0\t8\t2\n" + line); }, Refuses("map.pfx2as: line 2")) << line;
  }
  EXPECT_THAT([&] { read("# nothing\n"); }, Refuses("holds no prefixes"));
  EXPECT_THAT([&] { read(gzip(kSample).substr(0, 40)); }, Refuses("cut off or damaged"));
  EXPECT_THAT([&] { read(gzip(std::string(1 << 20, '\n'), 257)); }, Refuses("more than 256 MiB"));
}

}  // namespace
}  // namespace tessera::directory
