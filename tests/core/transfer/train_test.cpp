#include "transfer/serve/train.h"

#include <gtest/gtest.h>

#include "transfer/fixtures.h"
#include "transfer/serve/transmission.h"

namespace tessera::transfer {
namespace {

struct LateCrew final : wire::Crew {
  void send_train(const wire::Path& /*path*/, ByteView /*train*/, size_t /*stride*/) override {
    ADD_FAILURE() << "data was copied";
  }
  void send_made(const wire::Path& /*path*/, Maker make) override {
    makers.push_back(std::move(make));
  }

  std::vector<Maker> makers;
};

// Returns what each train took of the port.
std::vector<size_t> push_through(wire::Outbox& outbox, double rate) {
  std::vector<Range> ranges;
  for (uint32_t size = 1; size < 250; size += 3) ranges.push_back({size * 500, size * 503});
  ranges.push_back({130'000, 270'001});
  const auto plan = std::make_shared<SendPlan>(sample_prepared());
  plan->add_recipe(Bytes(3000, 7), 0.1).add_protected(wire::Part::body, ranges, 0.02);
  wire::Channel channel{.outbox = &outbox, .to_client = true};
  Transmission push(channel, plan, 5, [](wire::Channel& way) { way.send_twice(wire::Notice{}); });
  std::vector<size_t> taken;
  while (push.datagrams_left() > 0) taken.push_back(push.send_train(rate));
  return taken;
}

TEST(Train, ACrewSendsTheSameDatagramsAfterThePushHasEnded) {
  for (const double rate : {1e6, 1e7, 1e9}) {
    Recorder at_once;
    LateCrew crew;
    EXPECT_EQ(push_through(crew, rate), push_through(at_once, rate));
    Recorder later;
    for (const wire::Crew::Maker& make : crew.makers) make(later);
    EXPECT_GT(later.sent.size(), 2 * wire::kTrainPieces);
    EXPECT_TRUE(later.sent == at_once.sent);
  }
}

}  // namespace
}  // namespace tessera::transfer
