// The rate at which one loop gets pushes of 50 KB out, by itself (0) or through so many threads.
//
// They go over loopback to sockets that nobody reads, so that only the senders take cores. If the
// trains are `split`, the kernel makes a packet of each datagram, as for a card without UDP
// segmentation.
#include <benchmark/benchmark.h>

#include "miner/miner.h"
#include "net/send_crew.h"
#include "transfer/serve/send_queue.h"

namespace tessera {
namespace {

constexpr uint32_t kPushBytes = 40 * wire::kPieceBytes;
const wire::Endpoint kLoopback = wire::parse_endpoint("127.0.0.1").value();

transfer::SendPlanPtr make_plan() {
  miner::Miner miner(ledger::ChainParams::tessera(), {.block_bytes = 2 * kPushBytes});
  transfer::SendPlan plan(
      std::make_shared<transfer::PreparedBlock>(miner.mine({.bytes = 2 * kPushBytes}).block));
  return std::make_shared<transfer::SendPlan>(plan.add(wire::Part::body, {{0, kPushBytes}}));
}

void send_notices(wire::Channel& channel) {
  channel.send_twice(wire::Notice{.padding = {wire::kDataBytes - wire::kBareNoticeBytes}});
}

template <class Outbox>
void push_through(Outbox& outbox, benchmark::State& state) {
  std::vector<Descriptor> sinks;
  std::vector<wire::Channel> channels;
  while (channels.size() < 768) {
    sinks.push_back(net::bind_udp(kLoopback, {.buffer_bytes = 1, .gro = state.range(1) == 0}));
    channels.push_back(
        {.outbox = &outbox, .path = {net::local_address(sinks.back().get())}, .to_client = true});
  }
  static const transfer::SendPlanPtr plan = make_plan();
  transfer::Pacer port(1e15);
  transfer::SendQueue queue(port, {});
  for ([[maybe_unused]] auto _ : state) {
    for (wire::Channel& channel : channels) queue.push({channel, plan, 1, send_notices});
    for (; !queue.idle(); outbox.flush()) queue.advance(monotonic_now());
  }
  if (outbox.failures() > 0) state.SkipWithError("the kernel refused sends");
  state.counters["bit"] = {8.0 * static_cast<double>(queue.bytes_sent()),
                           benchmark::Counter::kIsRate};
}

void push(benchmark::State& state) {
  const Descriptor socket = net::bind_udp(kLoopback);
  if (state.range(0) == 0) {
    net::UdpOutbox outbox({socket.get()});
    return push_through(outbox, state);
  }
  net::SendCrew crew({socket.get()}, static_cast<unsigned>(state.range(0)));
  push_through(crew, state);
}
BENCHMARK(push)->ArgsProduct({{0, 1, 2, 4}, {0, 1}})->ArgNames({"threads", "split"})->UseRealTime();

}  // namespace
}  // namespace tessera
