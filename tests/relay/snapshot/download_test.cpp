#include "snapshot/download.h"

#include <gtest/gtest.h>

#include <random>

namespace tessera::snapshot {
namespace {

using State = Download::State;

// One direction of a path: a delay, random loss, and a rate with a queue of 100 ms.
class Link : public wire::Outbox {
 public:
  Link(const Instant& now, double loss, double mbit) : now_(now), lost_(loss), mbit_(mbit) {}

  void send_train(const wire::Path&, ByteView train, size_t stride) override {
    for (size_t at = 0; at < train.size(); at += stride) {
      const ByteView datagram = train.subspan(at, std::min(stride, train.size() - at));
      sent_bytes += datagram.size();
      if (lost_(random_) || free_at_ > now_ + 100ms) continue;
      free_at_ = std::max(free_at_, now_) +
                 from_seconds(static_cast<double>(datagram.size()) * 8 / (mbit_ * 1e6));
      flying_.emplace(free_at_ + 50ms, Bytes(datagram.begin(), datagram.end()));
    }
  }

  template <class Message, class Take>
  void deliver(Take take) {
    while (!flying_.empty() && flying_.begin()->first <= now_) {
      take(*wire::parse<Message>(wire::Sealed::split(flying_.begin()->second)->payload));
      flying_.erase(flying_.begin());
    }
  }

  size_t sent_bytes = 0;

 private:
  const Instant& now_;
  std::mt19937 random_{1};
  std::bernoulli_distribution lost_;
  double mbit_;
  Instant free_at_;
  std::multimap<Instant, Bytes> flying_;
};

struct Result {
  State state;
  double seconds;
  double sent_per_byte;
};

Result fetch(size_t size, double loss, double mbit, uint64_t max_bytes = 1 << 30) {
  Bytes snapshot(size);
  std::ranges::generate(snapshot, std::independent_bits_engine<std::minstd_rand, 8, uint16_t>());
  Instant now;
  Link up(now, loss, mbit);
  Link down(now, loss, mbit);
  wire::Channel server{.outbox = &down};
  Download download({.outbox = &up}, {{1}}, max_bytes, now);
  Bytes taken;
  for (Instant due; download.state() == State::running; now += 1ms) {
    up.deliver<Ask>([&](const Ask& ask) {
      const ByteView rest = ByteView(snapshot).subspan(std::min(size, ask.train * kTrainBytes));
      answer(server, ask, size, rest.first(std::min(rest.size(), kTrainBytes)));
    });
    down.deliver<Piece>([&](const Piece& piece) {
      download.receive(piece, now);
      due = now;
    });
    append(taken, download.take());
    if (now >= due) due = download.advance(now);
  }
  EXPECT_TRUE(download.state() != State::complete || taken == snapshot);
  return {download.state(), to_seconds(now.time_since_epoch()),
          static_cast<double>(down.sent_bytes) / static_cast<double>(size)};
}

TEST(Download, GetsEverySizeAroundTheBoundaries) {
  for (const size_t size : {size_t{1}, kPieceBytes, kPieceBytes + 1, kTrainBytes - 1, kTrainBytes,
                            kTrainBytes + 1, 5 * kTrainBytes}) {
    EXPECT_EQ(fetch(size, 0.05, 100).state, State::complete) << size;
  }
}

TEST(Download, LightLossDoesNotCloseTheWindow) {
  const Result result = fetch(50'000'000, 0.01, 1000);
  EXPECT_EQ(result.state, State::complete);
  EXPECT_LT(result.seconds, 10);
}

TEST(Download, ANarrowLinkIsFilledAndNotFlooded) {
  const Result result = fetch(20'000'000, 0, 10);
  EXPECT_EQ(result.state, State::complete);
  EXPECT_LT(result.seconds, 16 * 1.25);
  EXPECT_LT(result.sent_per_byte, 1.25);
}

TEST(Download, SaysWhyItGaveUp) {
  EXPECT_EQ(fetch(0, 0, 100).state, State::absent);
  EXPECT_EQ(fetch(1000, 0, 100, 999).state, State::too_large);
  EXPECT_EQ(fetch(1000, 1, 100).state, State::silent);
}

}  // namespace
}  // namespace tessera::snapshot
