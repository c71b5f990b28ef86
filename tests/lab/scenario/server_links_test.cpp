#include "scenario/server_links.h"

#include <gtest/gtest.h>

#include "model/dice.h"

namespace tessera::scenario {
namespace {

constexpr uint32_t kClients = 30;
constexpr int kSeconds = 8;

Spans some_seconds(model::Dice& dice, double share) {
  Spans spans;
  for (int second = 0; second < kSeconds; ++second) {
    if (dice.chance(share)) spans |= Span{second * 1s, (second + 1) * 1s};
  }
  return spans;
}

// The graphs are sparse, so chains are long and run against the order of the clients too.
TEST(ServerLinks, AgreeWithASlowSearchAtEveryMoment) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    model::Dice dice(seed);
    ServerLinks links(kClients);
    std::vector<std::pair<uint32_t, ServerLinks::Link>> all;
    std::vector<Spans> own;
    for (uint32_t client = 0; client < kClients; ++client) {
      own.push_back(some_seconds(dice, 0.05));
      for (int i = 0; i < 2; ++i) {
        all.push_back({dice.below(kClients), {client, {some_seconds(dice, 0.7)}}});
        links.add(all.back().first, all.back().second);
      }
    }
    const std::vector<Spans> found = links.extend(own);
    for (Duration at = 0s; at < kSeconds * 1s; at += 1s) {
      std::vector<bool> has(kClients);
      for (uint32_t client = 0; client < kClients; ++client) has[client] = own[client].contains(at);
      for (uint32_t hop = 0; hop < kClients; ++hop) {
        for (const auto& [server, link] : all) {
          if (has[server] && link.open[0].contains(at)) has[link.client] = true;
        }
      }
      for (uint32_t client = 0; client < kClients; ++client)
        ASSERT_EQ(found[client].contains(at), has[client]) << seed << ", client " << client;
    }
  }
}

}  // namespace
}  // namespace tessera::scenario
