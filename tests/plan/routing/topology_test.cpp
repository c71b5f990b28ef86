#include <gmock/gmock.h>

#include <boost/iostreams/device/back_inserter.hpp>
#include <boost/iostreams/filter/bzip2.hpp>
#include <boost/iostreams/filter/gzip.hpp>
#include <boost/iostreams/filtering_stream.hpp>

#include "routing/attack.h"
#include "routing/caida.h"
#include "routing/synthetic.h"
#include "support/scratch.h"

namespace tessera::routing {
namespace {

namespace io = boost::iostreams;

template <class Compressor>
std::string compress(std::string_view text) {
  std::string archive;
  io::filtering_ostream(Compressor() | io::back_inserter(archive)) << text;
  return archive;
}

std::string reread(std::string_view content) {
  return to_caida(read_caida(Scratch().write("graph", content)));
}

void expect_error(std::string_view content, const char* cause) {
  EXPECT_THAT([&] { reread(content); }, Refuses(cause));
}

TEST(Caida, ReadsBothSerialsInEveryForm) {
  const std::string plain = "1|2|-1\n1|3|0\n";
  EXPECT_EQ(reread(plain), plain);
  EXPECT_EQ(reread("# source:topology|BGP\n3|1|0|bgp,mlp\n1|2|-1|bgp\n1|3|0|mlp"), plain);
  EXPECT_EQ(reread("\uFEFF1|2|-1\r\n\r\n 1 | 3 | 0 \r\n"), plain);
  EXPECT_EQ(reread(compress<io::gzip_compressor>(plain)), plain);
  EXPECT_EQ(reread(compress<io::bzip2_compressor>(plain)), plain);
  // As parallel compressors write it.
  EXPECT_EQ(reread(compress<io::bzip2_compressor>("1|2|-1\n") +
                   compress<io::bzip2_compressor>("1|3|0\n")),
            plain);
}

TEST(Caida, RefusesAnArchiveCutOffAnywhere) {
  const std::string plain = "1|2|-1\n1|3|0\n4|5|0\n";
  for (const auto& whole :
       {compress<io::gzip_compressor>(plain), compress<io::bzip2_compressor>(plain)}) {
    for (size_t size = 3; size < whole.size(); ++size)
      expect_error(whole.substr(0, size), "cut off");
  }
}

TEST(Caida, NamesWhatIsWrong) {
  expect_error("1|2|-1\n\n1|3|-", "line 3");
  expect_error("1|2|1\n", "line 1");
  expect_error("1|4294967296|0\n", "line 1");
  expect_error("1|2|0|bgp\r3|4|0|bgp\r", "line 1");
  expect_error("# nothing\n", "no links");
  expect_error("7|7|0\n", "AS7 is linked to itself");
  expect_error("1|2|-1\n2|1|0\n", "both a provider and a peer");
  expect_error("9|2|-1\n2|3|-1\n3|4|-1\n4|2|-1\n4|1|-1\n",
               "AS4 is a customer of AS3 is a customer of AS2 is a customer of AS4");
}

TEST(Synthetic, FollowsItsSeed) {
  EXPECT_EQ(to_caida(synthetic_internet(1, 1000)), to_caida(synthetic_internet(1, 1000)));
  EXPECT_NE(to_caida(synthetic_internet(1, 1000)), to_caida(synthetic_internet(2, 1000)));
}

TEST(Synthetic, IsConnectedAndShapedLikeTheRealGraph) {
  const AsGraph graph = synthetic_internet(7);
  const auto all = outcomes(graph, {AttackKind::kOnPath, graph.size() - 1, 0});
  EXPECT_EQ(std::ranges::count(all, Outcome::kNone), 0);

  std::map<std::string_view, double> value;
  for (const Statistic& statistic : statistics(graph)) value[statistic.key] = statistic.value;
  EXPECT_NEAR(value["providers_per_as"], 2.05, 0.2);
  EXPECT_NEAR(value["peers_per_as"], 10.4, 1.5);
  EXPECT_NEAR(value["stub_percent"], 84.2, 3);
  EXPECT_NEAR(value["single_homed_percent"], 42.4, 3);
}

}  // namespace
}  // namespace tessera::routing
