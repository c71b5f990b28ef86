// The fetch engine against scripted relays behind one rate-limited link, in virtual time.
#include "transfer/fetch/fetcher.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "transfer/coding/packer.h"
#include "transfer/fixtures.h"

namespace tessera::transfer {
namespace {

using wire::Part;

class Fetching : public testing::Test, Fetcher::Owner {
 protected:
  struct Relay {
    enum class Manner : uint8_t {
      honest,
      silent,
      tampering,
      garbling,
      trickling,
      busy,
      forever_queued,
      cautious,
      crowded
    };
    Manner manner = Manner::honest;
    Duration rtt = 40ms;
    SourcePtr source;
    size_t bytes_sent = 0;
  };
  using Manner = Relay::Manner;

  void add_relay(Manner manner, Duration rtt) {
    const wire::Channel channel{.outbox = &requests_,
                                .path = {.local = static_cast<uint16_t>(relays_.size())},
                                .session = {.secret = {relays_.size(), 1}}};
    relays_.push_back(
        {manner, rtt, std::make_shared<Source>(Source{channel, link_, true, PathEstimator(rtt)})});
  }

  // Returns how long the block took.
  Duration fetch() {
    for (const Relay& relay : relays_) {
      fetcher_.fetch_from_relay(prepared_.info(), prepared_.hash(), relay.source, {}, true, now_);
    }
    while (!block_ && now_ < Instant{30s}) {
      const Instant wake = fetcher_.advance(now_);
      for (const auto& [path, datagram] : requests_.take()) answer(relays_[path.local], datagram);
      if (block_) break;
      now_ = std::min({wake, Instant{30s}, replies_.empty() ? kNever : replies_.begin()->first});
      for (; !replies_.empty() && replies_.begin()->first <= now_;
           replies_.erase(replies_.begin())) {
        deliver(replies_.begin()->second);
      }
    }
    EXPECT_TRUE(block_ && std::ranges::equal(block_->bytes(), prepared_.bytes(Part::body)));
    return now_.time_since_epoch();
  }

  const PreparedBlock& prepared_ = *sample_prepared();
  Mempool mempool_;
  Assembler assembler_{&mempool_};
  Fetcher fetcher_{assembler_, *this, false};
  std::vector<Relay> relays_;
  Pacer downlink_{mbit_to_bytes_per_s(100)};
  double loss_ = 0;
  bool reorders_ = false;
  std::optional<uint32_t> lost_request_;
  std::multiset<uint64_t> tokens_in_queue_;  // at crowded relays

 private:
  void on_download_ended(const Fetcher::Job& job, Instant /*now*/) override {
    block_ = job.download->block();
  }

  void answer(Relay& relay, const Bytes& datagram) {
    using State = wire::RequestStatus::State;
    const wire::Request request =
        *wire::parse<wire::Request>(wire::Sealed::split(datagram)->payload);
    if (request.withdraws()) return;
    Recorder out;
    wire::Channel channel{.outbox = &out, .to_client = true};
    if (relay.manner == Manner::crowded && now_ < Instant{2500ms}) {
      tokens_in_queue_.insert(request.token);
      channel.send(wire::RequestStatus{request.token, State::queued, 300});
      replies_.emplace(now_ + relay.rtt, out.take().front().second);
      if (tokens_in_queue_.count(request.token) > 1) return;
    }
    if (relay.manner == Manner::cautious) {
      channel.send(wire::RequestStatus{request.token, State::queued, 500});
      replies_.emplace(now_ + relay.rtt, out.take().front().second);
    }
    if (relay.manner == Manner::silent || lost() || requests_seen_++ == lost_request_) return;
    if (relay.manner == Manner::busy || relay.manner == Manner::forever_queued) {
      const State state = relay.manner == Manner::busy ? State::busy : State::queued;
      channel.send(wire::RequestStatus{request.token, state, 60'000});
    } else {
      Bytes part(prepared_.bytes(request.part).begin(), prepared_.bytes(request.part).end());
      if (relay.manner == Manner::tampering) part[part.size() / 2] ^= 1;
      if (relay.manner == Manner::garbling) std::ranges::fill(part, 0);
      TrainBuffer buffer;
      Packer packer({.part = request.part, .token = request.token}, part,
                    {request.ranges.data(), request.ranges.size()});
      while (!packer.done()) packer.send_train(channel, buffer);
    }
    const Instant at_link =
        std::max(now_, Instant{relay.manner == Manner::crowded ? 2500ms : 0ms}) + relay.rtt +
        (relay.manner == Manner::cautious ? 50ms : 0ms);
    if (reorders_) std::ranges::shuffle(out.sent, random_);
    for (auto& [path, reply] : out.take()) {
      relay.bytes_sent += reply.size();
      if (relay.manner == Manner::trickling) {
        replies_.emplace(at_link + relay.bytes_sent % 20 * 1ms, std::move(reply));
        break;
      }
      if (lost() || downlink_.free_at() > at_link + 100ms) continue;
      downlink_.charge(reply.size() + 42, at_link);
      replies_.emplace(downlink_.free_at(), std::move(reply));
    }
  }

  void deliver(const Bytes& datagram) {
    if (wire::type_of(datagram) == wire::Type::data) {
      fetcher_.on_data(wire::unsealed_payload(datagram), now_);
    } else {
      fetcher_.on_status(*wire::parse<wire::RequestStatus>(wire::Sealed::split(datagram)->payload),
                         now_);
    }
  }

  bool lost() { return std::bernoulli_distribution(loss_)(random_); }

  std::shared_ptr<Line> link_ = std::make_shared<Line>();
  Recorder requests_;
  uint32_t requests_seen_ = 0;
  std::multimap<Instant, Bytes> replies_;
  std::mt19937 random_{5};
  Instant now_{};
  ledger::BlockPtr block_;
};

// The link needs 1.3 s.
TEST_F(Fetching, ShortRepliesThatComeOutOfOrderDoNotSlowTheLink) {
  add_relay(Manner::honest, 40ms);
  downlink_.set_rate(mbit_to_bytes_per_s(2));
  relays_[0].source->link->start_over(downlink_.rate());
  reorders_ = true;
  EXPECT_LT(fetch(), 2s);
}

// With a round trip below zero, a download would ask for nothing, without end.
TEST_F(Fetching, TakesNoRoundTripFromAnAnswerThatItsHostPassedInLate) {
  Recorder sent;
  const auto source = std::make_shared<Source>(
      Source{{.outbox = &sent}, std::make_shared<Line>(), true, PathEstimator(40ms)});
  fetcher_.fetch_from_relay(prepared_.info(), prepared_.hash(), source, {}, true, Instant{});
  fetcher_.advance(Instant{});
  const Bytes first = sent.take().front().second;
  const uint64_t token = wire::parse<wire::Request>(wire::Sealed::split(first)->payload)->token;
  fetcher_.on_status({token, wire::RequestStatus::State::queued, 500}, Instant{40ms});
  fetcher_.advance(Instant{5s});
  ASSERT_TRUE(fetcher_.on_status({token, wire::RequestStatus::State::queued, 1}, Instant{50ms}));
  EXPECT_GE(source->path.rtt(), 40ms);
}

TEST_F(Fetching, TakesOneRoundTripAndTheLinksTimeFromTheNearestRelay) {
  add_relay(Manner::honest, 150ms);
  add_relay(Manner::honest, 40ms);
  EXPECT_LT(fetch(), 100ms);
  EXPECT_EQ(relays_[0].bytes_sent, 0U);
  EXPECT_EQ(fetcher_.counters().duplicate_bytes, 0U);
}

TEST_F(Fetching, FitsItselfToASlowLink) {
  downlink_.set_rate(mbit_to_bytes_per_s(3));
  add_relay(Manner::honest, 40ms);
  EXPECT_LT(fetch(), downlink_.time_for(prepared_.info().body_bytes) * 3 / 2);
  EXPECT_LT(relays_[0].bytes_sent, 2 * prepared_.info().body_bytes);
}

TEST_F(Fetching, GetsThroughHeavyLoss) {
  loss_ = 0.2;
  add_relay(Manner::honest, 40ms);
  EXPECT_LT(fetch(), 1s);
}

TEST_F(Fetching, AsksOnlyForWhatItLacks) {
  const auto transactions = miner::loose_transactions(*prepared_.block());
  for (size_t i = 0; i < transactions.size(); ++i) {
    if (i % 50 != 0) mempool_.add(transactions[i]);
  }
  add_relay(Manner::honest, 40ms);
  EXPECT_LT(fetch(), 90ms);
  EXPECT_LT(relays_[0].bytes_sent, prepared_.info().body_bytes / 10);
}

TEST_F(Fetching, LeavesRelaysThatAreSilentBusyOrOnlyPromise) {
  add_relay(Manner::silent, 10ms);
  add_relay(Manner::busy, 11ms);
  add_relay(Manner::forever_queued, 12ms);
  add_relay(Manner::honest, 80ms);
  EXPECT_LT(fetch(), 1s);
}

TEST_F(Fetching, ARelayThatSeemsDeadKeepsNoBytesFromTheOthers) {
  add_relay(Manner::silent, 40ms);
  add_relay(Manner::honest, 40ms);
  // Stalls have made the paths patient, and both relays look bad.
  for (const Relay& relay : relays_) {
    for (const Duration sample : {40ms, 220ms}) relay.source->path.on_answer(sample);
    ASSERT_GE(relay.source->path.margin(), 200ms);
    for (int miss = 0; miss < 5; ++miss) relay.source->path.on_timeout(kLongAgo, kLongAgo);
  }
  EXPECT_LT(fetch(), 500ms);
}

TEST_F(Fetching, OneLostRequestDoesNotSendAClientToAFarRelay) {
  lost_request_ = 0;
  add_relay(Manner::honest, 40ms);
  add_relay(Manner::honest, 70ms);
  EXPECT_LT(fetch(), 150ms);
  EXPECT_EQ(relays_[1].bytes_sent, 0U);
}

// The relay promises 500 ms and needs 50.
TEST_F(Fetching, ALostReplyIsMissedOnceItsQueueHasBeenServed) {
  add_relay(Manner::cautious, 40ms);
  lost_request_ = 1;
  EXPECT_LT(fetch(), 300ms);
  EXPECT_EQ(fetcher_.counters().timeouts, 1U);
}

// The relay breaks its promise of 300 ms for 2.5 s.
TEST_F(Fetching, ADownloadThatIsGettingLateKeepsItsPlaceAndAsksLessOften) {
  add_relay(Manner::crowded, 40ms);
  const Duration took = fetch();
  EXPECT_GT(took, 2500ms);
  EXPECT_LT(took, 2700ms);
  const std::set tokens(tokens_in_queue_.begin(), tokens_in_queue_.end());
  EXPECT_LE(tokens.size(), 3U);
  for (const uint64_t token : tokens) EXPECT_LE(tokens_in_queue_.count(token), 4U);
}

TEST_F(Fetching, OneStallDoesNotMakeARelaySeemDead) {
  add_relay(Manner::silent, 100ms);
  fetcher_.fetch_from_relay(prepared_.info(), prepared_.hash(), relays_[0].source, {}, true,
                            Instant{});
  for (Instant now{}; now < Instant{200ms}; now += 1ms) fetcher_.advance(now);
  EXPECT_GE(fetcher_.counters().timeouts, 2U);
  EXPECT_EQ(relays_[0].source->path.misses(), 1U);
}

TEST_F(Fetching, TamperingCostsOnlyTheDamagedSegmentAgain) {
  add_relay(Manner::tampering, 10ms);
  add_relay(Manner::honest, 80ms);
  EXPECT_LT(fetch(), 200ms);
  EXPECT_EQ(fetcher_.counters().failed_checks, 1U);
  EXPECT_LT(relays_[1].bytes_sent, prepared_.info().body_bytes / 8);
}

// After a bad body it has one source at a time, and that one's requests overlap without end.
TEST_F(Fetching, LeavesASoleSourceThatOnlyTrickles) {
  add_relay(Manner::garbling, 10ms);
  add_relay(Manner::trickling, 40ms);
  add_relay(Manner::honest, 80ms);
  EXPECT_LT(fetch(), 1s);
}

TEST_F(Fetching, DataWithoutTheTokenIsIgnored) {
  add_relay(Manner::honest, 40ms);
  fetcher_.fetch_from_relay(prepared_.info(), prepared_.hash(), relays_[0].source, {}, true,
                            Instant{});
  fetcher_.advance(Instant{});
  Recorder out;
  wire::Channel channel{.outbox = &out, .to_client = true};
  const Bytes junk(1000, 0xee);
  const std::array<Range, 1> all{{{0, 1000}}};
  TrainBuffer buffer;
  for (uint64_t token = 0; token < 1000; ++token)
    Packer({.token = token}, junk, all).send_train(channel, buffer);
  for (const auto& [path, datagram] : out.sent) {
    EXPECT_FALSE(fetcher_.on_data(wire::unsealed_payload(datagram), Instant{}));
  }
  fetch();
  EXPECT_EQ(fetcher_.counters().failed_checks, 0U);
}

// What a sketch gives is written over whatever was there.
TEST(CheckedSegments, HoldOnlyTrueBytesAfterAFalseSketch) {
  const PreparedBlock& prepared = *sample_prepared();
  const wire::BlockInfo& info = prepared.info();
  Mempool mempool;
  Assembler assembler{&mempool};
  FetchCounters counters;
  const Suppliers suppliers;
  Download download(info, prepared.hash(), assembler, counters, suppliers, Instant{});
  Recorder requests;
  const auto liar = std::make_shared<Source>(Source{
      .channel = {.outbox = &requests}, .link = std::make_shared<Line>(), .neighbour = true});
  download.add_claim(liar, {kRequestNumberMask}, Instant{});
  const auto push = [&](Part part, ByteView bytes, Range range) {
    Recorder out;
    wire::Channel channel{.outbox = &out, .to_client = true};
    TrainBuffer buffer;
    Packer packer({.part = part, .token = kRequestNumberMask}, bytes, {&range, 1});
    while (!packer.done()) packer.send_train(channel, buffer);
    for (const auto& [path, datagram] : out.sent) {
      Reader in(wire::unsealed_payload(datagram));
      wire::DataHeader header;
      wire::decode(in, header);
      download.on_data(header, in, Instant{});
    }
    download.assemble(Instant{});
  };
  push(Part::body, prepared.bytes(Part::body), segment_range(info.body_bytes, 0));
  const auto held = [&]() -> Segments { return ~segments_of(info.body_bytes, download.missing()); };
  ASSERT_EQ(held(), segment_bit(0));

  const auto transactions = miner::loose_transactions(*prepared.block());
  for (size_t i = 0; i + 1 < transactions.size(); ++i) mempool.add(transactions[i]);
  download.reconsider_sketch();
  Bytes sketch(prepared.bytes(Part::sketch).begin(), prepared.bytes(Part::sketch).end());
  const ByteView coinbase = prepared.bytes(Part::body).subspan(sizeof(ledger::Header) + 8, 32);
  std::ranges::search(sketch, coinbase).back() ^= 1;
  push(Part::sketch, sketch, {0, info.sketch_bytes});
  EXPECT_EQ(counters.failed_checks, 1U);
  EXPECT_EQ(held() & segment_bit(0), 0);
  EXPECT_NE(held() & segment_bit(1), 0);
}

// A pool that hears nothing pushes again and again under one token.
TEST(LatePushes, AreNotTakenForOneTrainOnASlowLink) {
  const PreparedBlock& prepared = *sample_prepared();
  Mempool mempool;
  Assembler assembler{&mempool};
  FetchCounters counters;
  const Suppliers suppliers{.first_in_line = true};
  Download download(prepared.info(), prepared.hash(), assembler, counters, suppliers, Instant{});
  const auto source = std::make_shared<Source>(Source{.link = std::make_shared<Line>()});
  const wire::DataHeader header{.part = Part::body, .left = 1, .token = kRequestNumberMask};
  download.add_claim(source, {header.token}, Instant{});
  Download::FullLinks full;
  download.advance(Instant{1s}, full);

  const auto push = [&](int datagrams, Instant start) {
    for (int i = 0; i < datagrams; ++i) {
      EXPECT_TRUE(download.on_data(header, Reader(ByteView{}), start + i * 1ms));
    }
  };
  push(2, Instant{1s});
  push(20, Instant{1400ms});
  EXPECT_NEAR(source->link->measured_rate(), kWireBytesPerDatagram * 1000.0, 1);
}

}  // namespace
}  // namespace tessera::transfer
