// The sending thread's CPU time for one train of a 1.5 MB block over loopback, for several ways of
// framing it. Two other threads receive with GRO. Compare the CPU column.
#include <benchmark/benchmark.h>
#include <netinet/udp.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <random>
#include <thread>

#include "base/error.h"
#include "net/udp.h"
#include "transfer/coding/packer.h"

namespace tessera {
namespace {

constexpr uint32_t kPieces = wire::kTrainPieces;
constexpr uint32_t kTrainPayload = kPieces * wire::kPieceBytes;
constexpr uint32_t kTrains = 24;
constexpr size_t kHeaderBytes = 2 + wire::kDataHeaderBytes + wire::kChunkHeaderBytes;
constexpr size_t kStride = kHeaderBytes + wire::kPieceBytes;
constexpr size_t kTokenAt = 6;
const wire::Endpoint kLoopback = *wire::parse_endpoint("127.0.0.1");

class Sink {
 public:
  wire::Path path() const { return {net::local_address(socket_.get())}; }

 private:
  Descriptor socket_ = net::bind_udp(kLoopback, {.buffer_bytes = 32 << 20, .gro = true});
  std::jthread reader_{[this](const std::stop_token& stop) {
    net::Receiver receiver(net::Receiver::Unit::trains, 8);
    while (!stop.stop_requested()) {
      if (receiver.receive(socket_.get(), [](auto&&...) {}) == 0) std::this_thread::sleep_for(50us);
    }
  }};
};

struct Bench {
  Bytes block = Bytes(size_t{kTrains} * kTrainPayload, 7);
  Descriptor socket = net::bind_udp(kLoopback);
  net::UdpOutbox outbox{{socket.get()}};
  wire::Channel channel{.outbox = &outbox, .to_client = true};
  transfer::TrainBuffer buffer{};

  ByteView pack(uint32_t train, uint64_t token) {
    const wire::Range range{train * kTrainPayload, (train + 1) * kTrainPayload};
    return transfer::Packer({.token = token}, block, {&range, 1}).pack_train(channel, buffer).bytes;
  }

  std::vector<Bytes> frame_ahead() {
    std::vector<Bytes> frames(kTrains);
    for (uint32_t train = 0; train < kTrains; ++train) append(frames[train], pack(train, 0));
    return frames;
  }

  // Calls `send(path, train, token)` for trains in random order, as a herd asks for them.
  template <class Send>
  void run(benchmark::State& state, Send send) {
    const std::array<Sink, 2> sinks;
    const std::array paths{sinks[0].path(), sinks[1].path()};
    std::minstd_rand random;
    uint64_t token = 0;
    for ([[maybe_unused]] auto _ : state) {
      ++token;
      send(paths[token % 2], random() % kTrains, token);
    }
    state.SetBytesProcessed(state.iterations() * kTrainPayload);
  }
};

// What the relay does.
void copy_into_a_train(benchmark::State& state) {
  Bench bench;
  bench.run(state, [&](const wire::Path& path, uint32_t train, uint64_t token) {
    bench.outbox.send_train(path, bench.pack(train, token), kStride);
  });
}

void copy_without_sending(benchmark::State& state) {
  Bench bench;
  bench.run(state, [&](const wire::Path& /*path*/, uint32_t train, uint64_t token) {
    benchmark::DoNotOptimize(bench.pack(train, token));
  });
}

void gather_by_iovec(benchmark::State& state) {
  Bench bench;
  const int stride = kStride;
  setsockopt(bench.socket.get(), SOL_UDP, UDP_SEGMENT, &stride, sizeof stride);
  std::array<std::array<uint8_t, kHeaderBytes>, kPieces> headers{};
  std::array<iovec, size_t{2} * kPieces> parts{};
  bench.run(state, [&](const wire::Path& path, uint32_t train, uint64_t token) {
    for (size_t i = 0; i < kPieces; ++i) {
      std::memcpy(&headers[i][kTokenAt], &token, sizeof token);
      parts[2 * i] = {headers[i].data(), kHeaderBytes};
      parts[2 * i + 1] = {&bench.block[(train * kPieces + i) * wire::kPieceBytes],
                          wire::kPieceBytes};
    }
    net::SocketAddress to = net::SocketAddress::of(path.remote);
    const msghdr message{&to, to.size(), parts.data(), parts.size()};
    sendmsg(bench.socket.get(), &message, 0);
  });
}

// It suits only requests for aligned pieces, and needs a copy of the block for each thread.
void patch_frames_made_ahead(benchmark::State& state) {
  Bench bench;
  std::vector<Bytes> frames = bench.frame_ahead();
  bench.run(state, [&](const wire::Path& path, uint32_t train, uint64_t token) {
    for (size_t i = 0; i < kPieces; ++i) {
      std::memcpy(&frames[train][i * kStride + kTokenAt], &token, sizeof token);
    }
    bench.outbox.send_train(path, frames[train], kStride);
  });
}

// The floor: the kernel's share alone.
void send_without_a_token(benchmark::State& state) {
  Bench bench;
  const std::vector<Bytes> frames = bench.frame_ahead();
  bench.run(state, [&](const wire::Path& path, uint32_t train, uint64_t /*token*/) {
    bench.outbox.send_train(path, frames[train], kStride);
  });
}

// As a web server sends: no copy, and so no token either. A call names the receiver first.
void send_a_file_of_frames(benchmark::State& state) {
  constexpr off_t kSlotBytes = 65'536;
  Bench bench;
  const Descriptor file(checked(memfd_create("frames", MFD_CLOEXEC), "making a file in memory"));
  for (uint32_t train = 0; train < kTrains; ++train) {
    const ByteView frames = bench.pack(train, 0);
    checked(pwrite(file.get(), frames.data(), frames.size(), train * kSlotBytes), "writing frames");
  }
  const int socket = bench.socket.get();
  const int stride = kStride;
  setsockopt(socket, SOL_UDP, UDP_SEGMENT, &stride, sizeof stride);
  bench.run(state, [&](const wire::Path& path, uint32_t train, uint64_t /*token*/) {
    const net::SocketAddress to = net::SocketAddress::of(path.remote);
    checked(sendto(socket, nullptr, 0, MSG_MORE, &to.any, to.size()), "naming the receiver");
    off_t offset = train * kSlotBytes;
    checked(sendfile(socket, file.get(), &offset, kPieces * kStride), "sending frames");
  });
}

// What nginx does, for as many bytes. Time that the kernel spends sending for the receiver's
// acknowledgements is not this thread's.
void send_a_file_over_tcp(benchmark::State& state) {
  const Bench bench;
  const Descriptor file(checked(memfd_create("block", MFD_CLOEXEC), "making a file in memory"));
  checked(write(file.get(), bench.block.data(), bench.block.size()), "writing a block");
  const Descriptor listener(checked(socket(AF_INET, SOCK_STREAM, 0), "opening a socket"));
  const Descriptor sender(checked(socket(AF_INET, SOCK_STREAM, 0), "opening a socket"));
  net::SocketAddress address = net::SocketAddress::of(kLoopback);
  checked(bind(listener.get(), &address.any, address.size()), "binding");
  checked(listen(listener.get(), 1), "listening");
  address = net::SocketAddress::of(net::local_address(listener.get()));
  checked(connect(sender.get(), &address.any, address.size()), "connecting");
  const Descriptor receiver(checked(accept(listener.get(), nullptr, nullptr), "accepting"));
  const std::jthread reader([&] {
    for (Bytes buffer(1 << 20); read(receiver.get(), buffer.data(), buffer.size()) > 0;) {
    }
  });
  while (state.KeepRunningBatch(kTrains)) {
    off_t offset = 0;
    checked(sendfile(sender.get(), file.get(), &offset, bench.block.size()), "sending a block");
  }
  shutdown(sender.get(), SHUT_WR);
  state.SetBytesProcessed(state.iterations() * kTrainPayload);
}

BENCHMARK(copy_into_a_train);
BENCHMARK(copy_without_sending);
BENCHMARK(gather_by_iovec);
BENCHMARK(patch_frames_made_ahead);
BENCHMARK(send_without_a_token);
BENCHMARK(send_a_file_of_frames);
BENCHMARK(send_a_file_over_tcp);

}  // namespace
}  // namespace tessera
