// The rate at which one thread gets pushes of 50 KB out, by itself (0) or through so many threads.
// They go over loopback to sockets that nobody reads, so that only the senders take cores.
#include <benchmark/benchmark.h>

#include "net/send_crew.h"
#include "transfer/coding/packer.h"

namespace tessera {
namespace {

constexpr wire::Range kPush{0, 42 * wire::kPieceBytes};
const wire::Endpoint kLoopback = wire::parse_endpoint("127.0.0.1").value();

template <class Outbox>
void push_through(Outbox& outbox, benchmark::State& state, bool packs_each) {
  std::vector<Descriptor> sinks;
  std::vector<wire::Path> paths;
  while (paths.size() < 256) {
    sinks.push_back(net::bind_udp(kLoopback, {.buffer_bytes = 1, .gro = true}));
    paths.push_back({net::local_address(sinks.back().get())});
  }
  const Bytes block(kPush.size(), 7);
  wire::Channel channel{.to_client = true};
  transfer::TrainBuffer buffer{};
  transfer::Packer::Train train;
  uint64_t token = 0;
  for ([[maybe_unused]] auto _ : state) {
    if (token++ == 0 || packs_each)
      train = transfer::Packer({.token = token}, block, {&kPush, 1}).pack_train(channel, buffer);
    outbox.send_train(paths[token % paths.size()], train.bytes, train.stride);
    if (token % 96 == 0) outbox.flush();
  }
  if (outbox.failures() > 0) state.SkipWithError("the kernel refused sends");
  state.counters["bit"] = {8.0 * static_cast<double>(token * train.bytes.size()),
                           benchmark::Counter::kIsRate};
}

void push(benchmark::State& state) {
  const Descriptor socket = net::bind_udp(kLoopback);
  if (state.range(0) == 0) {
    net::UdpOutbox outbox({socket.get()});
    return push_through(outbox, state, state.range(1) != 0);
  }
  net::SendCrew crew({socket.get()}, static_cast<unsigned>(state.range(0)));
  push_through(crew, state, state.range(1) != 0);
}
BENCHMARK(push)
    ->ArgsProduct({{0, 1, 2, 4}, {0, 1}})
    ->ArgNames({"threads", "packs_each"})
    ->UseRealTime();

}  // namespace
}  // namespace tessera
