// The unit costs that a run in virtual time charges (src/lab/model/costs.h), on this machine. The
// column `each` is the processor time for one item: a byte, unless the name says otherwise.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <ranges>

#include "miner/long_chain.h"
#include "miner/miner.h"
#include "net/udp.h"
#include "store/chain.h"
#include "transfer/coding/object_decoder.h"
#include "transfer/coding/page.h"
#include "transfer/coding/parcel.h"
#include "transfer/coding/partial_part.h"
#include "transfer/coding/recipe.h"

namespace tessera {
namespace {

using benchmark::DoNotOptimize;
using benchmark::State;
using transfer::Assembler;
using wire::Part;

constexpr size_t kBlockBytes = 1'500'000;

// Times only what `step` does, by the processor time of all threads. `prepare` comes before each,
// and gives how many items it has.
template <class Prepare, class Step>
void time_each(State& state, Prepare prepare, Step step) {
  const auto processor_time = [] {
    timespec used{};
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
    return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
  };
  double items = 0;
  Duration total{};
  while (state.KeepRunning()) {
    items += static_cast<double>(prepare());
    const Duration before = processor_time();
    step();
    const Duration used = processor_time() - before;
    state.SetIterationTime(to_seconds(used));
    total += used;
  }
  state.counters["each"] = to_seconds(total) / items;
}

// A block, and a client whose mempool has 49 in 50 of its transactions, and three blocks' worth of
// others.
struct Client {
  Client() {
    for (size_t i = 0; i < transactions.size(); ++i) {
      if (i % 50 != 0) mempool.add(transactions[i]);
    }
    for (const ledger::TxPtr& other : miner.spare_transactions(3 * kBlockBytes)) mempool.add(other);
    sketch->write(0, prepared.bytes(Part::sketch));
  }
  size_t new_body() {
    body = assembler.make_buffer(info, Part::body);
    return info.body_bytes;
  }

  miner::Miner miner{miner::long_chain_params(), {.block_bytes = 4 * kBlockBytes, .threads = 4}};
  const ledger::BlockPtr block = miner.mine({.bytes = kBlockBytes}).block;
  const std::vector<ledger::TxPtr> transactions = miner::loose_transactions(*block);
  const transfer::PreparedBlock prepared{block};
  const wire::BlockInfo& info = prepared.info();
  transfer::Mempool mempool;
  Assembler assembler{&mempool};
  std::unique_ptr<transfer::PartBuffer> sketch = assembler.make_buffer(info, Part::sketch);
  std::unique_ptr<transfer::PartBuffer> body;
};

Client& client() {
  static Client one;
  return one;
}

void fill_from_a_sketch(State& state) {
  Client& c = client();
  time_each(
      state, [&] { return c.info.body_bytes; },
      [&] {
        c.new_body();
        DoNotOptimize(c.assembler.fill(c.info, *c.sketch, *c.body));
      });
}

void follow_a_recipe(State& state) {
  Client& c = client();
  Assembler assembler;
  assembler.stock().add_page(1, 0, transfer::make_page(c.transactions));
  transfer::RecipeWriter writer(*c.block, {1, 0, 1});
  for (uint32_t number = 1; number <= c.transactions.size(); ++number) writer.refer(number);
  const Bytes recipe = writer.finish();
  time_each(
      state, [&] { return c.info.body_bytes; },
      [&] {
        c.new_body();
        if (!assembler.follow(c.info, recipe, *c.body)) state.SkipWithError("a wrong recipe");
      });
}

void check_digests(State& state) {
  Client& c = client();
  c.new_body();
  c.body->write(0, c.block->bytes());
  time_each(
      state, [&] { return c.info.body_bytes; },
      [&] {
        for (size_t i = 0; i < wire::kSegments; ++i)
          DoNotOptimize(c.assembler.segment_matches(c.info, *c.body, i));
      });
}

// With `known`, a sketch has filled the body from the mempool.
void finish(State& state, bool known) {
  Client& c = client();
  ledger::BlockPtr block;
  time_each(
      state,
      [&] {
        block = nullptr;
        c.new_body();
        if (known) c.assembler.fill(c.info, *c.sketch, *c.body);
        c.body->write(0, c.block->bytes());
        return c.info.body_bytes;
      },
      [&] { block = c.assembler.finish(c.info, *c.body).block; });
  if (!block) state.SkipWithError("a wrong body");
}

void prepare(State& state) {
  Client& c = client();
  time_each(
      state, [&] { return c.info.body_bytes; },
      [&] { DoNotOptimize(c.assembler.prepare(c.block)); });
}

void restore_a_piece(State& state) {
  Client& c = client();
  const auto lost = static_cast<uint32_t>(state.range(0));
  const ByteView repair = c.prepared.repair(Part::body, 2 * lost);
  std::optional<transfer::PartialPart> body;
  time_each(
      state,
      [&] {
        body.emplace(c.info.body_bytes);
        body->write(lost * wire::kPieceBytes, c.block->bytes().subspan(lost * wire::kPieceBytes));
        return lost;
      },
      [&] {
        for (uint32_t at = 0; at < repair.size(); at += wire::kPieceBytes)
          body->write_repair(at, repair.subspan(at, wire::kPieceBytes));
        body->restore();
      });
  if (!body->complete()) state.SkipWithError("nothing was restored");
}

// A relay's work, with a head that has 2% of the body.
void code_objects(State& state) {
  Client& c = client();
  const transfer::RangeSet split({1000, 1000 + c.info.body_bytes / 50});
  time_each(
      state, [&] { return c.info.body_bytes; },
      [&] { DoNotOptimize(transfer::code_objects(c.prepared, split)); });
}

// It has lost its first piece.
void take_a_stripe(State& state) {
  Client& c = client();
  const transfer::CodedObject body(c.block, c.block->bytes());
  const ByteView stripe = *body.stripe(9);
  time_each(
      state, [&] { return body.layout().data_bytes(); },
      [&] {
        transfer::ObjectDecoder decoder(c.assembler, {.body = body.info()}, wire::Object::body);
        for (uint32_t at = wire::kPieceBytes; at < stripe.size(); at += wire::kPieceBytes)
          decoder.add(9, at, stripe.subspan(at, wire::kPieceBytes));
        if (!decoder.stripe(9)) state.SkipWithError("a wrong stripe");
      });
}

void restore_from_parity(State& state) {
  Client& c = client();
  const transfer::CodedObject body(c.block, c.block->bytes());
  transfer::StripeSet parity;
  for (size_t i = body.layout().needed; i < parity.size(); ++i) parity[i] = body.stripe(i);
  time_each(
      state, [&] { return c.info.body_bytes; },
      [&] { DoNotOptimize(c.assembler.restore(body.info(), parity)); });
}

void check_a_signature(State& state) {
  const wire::SecretKey key(wire::Seed{1});
  const Bytes message(300);
  const wire::Signature signature = key.sign(message);
  time_each(
      state, [] { return 1; }, [&] { DoNotOptimize(key.public_key().verify(message, signature)); });
}

void agree_a_join(State& state) {
  const wire::SecretKey key(wire::Seed{1});
  const wire::Seed theirs = wire::start_join({2}, key.public_key()).value().one_time_public;
  time_each(state, [] { return 1; }, [&] { DoNotOptimize(key.agree_once(theirs)); });
}

// Over loopback, so a send includes the kernel's work for the receiver.
struct Sockets {
  void drain() {
    while (receiver.receive(to.get(), [](auto&&...) {}) > 0) {
    }
  }

  const wire::Endpoint loopback = *wire::parse_endpoint("127.0.0.1");
  Descriptor from = net::bind_udp(loopback);
  Descriptor to = net::bind_udp(loopback, {.gro = true, .timestamps = true});
  const wire::Path path{net::local_address(to.get())};
  net::UdpOutbox outbox{{from.get()}};
  net::Receiver receiver{net::Receiver::Unit::trains};
};

constexpr size_t kBatch = 64;

void send_a_train(State& state) {
  Sockets sockets;
  const Bytes train(state.range(0));
  time_each(
      state,
      [&] {
        sockets.drain();
        return kBatch;
      },
      [&] {
        for (size_t i = 0; i < kBatch; ++i) {
          sockets.outbox.send_train(sockets.path, train, std::min(train.size(), wire::kDataBytes));
          sockets.outbox.flush();
        }
      });
}

void read_a_train(State& state) {
  Sockets sockets;
  const Bytes train(state.range(0));
  time_each(
      state,
      [&] {
        for (size_t i = 0; i < kBatch; ++i)
          sockets.outbox.send_train(sockets.path, train, std::min(train.size(), wire::kDataBytes));
        sockets.outbox.flush();
        return kBatch;
      },
      [&] { sockets.drain(); });
}

void read_nothing(State& state) {
  Sockets sockets;
  time_each(
      state, [] { return kBatch; },
      [&] {
        for (size_t i = 0; i < kBatch; ++i) sockets.drain();
      });
}

// A store in the temporary folder. Waiting for its disk takes no processor time: see store_bench.
struct Store {
  Store() {
    for (const ledger::BlockPtr& each : miner.prefix()) chain.accept(each);
  }
  ~Store() { std::filesystem::remove_all(folder); }
  size_t mine() {
    block = miner.mine({.bytes = kBlockBytes}).block;
    transactions = miner::loose_transactions(*block);
    return block->bytes().size();
  }

  const std::filesystem::path folder =
      std::filesystem::temp_directory_path() / fmt::format("costs-bench-{}", getpid());
  std::unique_ptr<store::Disk> disk = store::open_directory(folder);
  miner::Miner miner{miner::long_chain_params(), {.block_bytes = kBlockBytes, .threads = 4}};
  store::Chain chain{*disk, miner::long_chain_params(), {.threads = 1}};
  ledger::BlockPtr block;
  std::vector<ledger::TxPtr> transactions;
};

void check_a_transaction(State& state) {
  Store store;
  time_each(
      state,
      [&] {
        if (store.block) store.chain.accept(store.block);
        store.mine();
        return store.transactions.size();
      },
      [&] { DoNotOptimize(store.chain.precheck(store.transactions)); });
}

void accept_when_checked(State& state) {
  Store store;
  time_each(
      state,
      [&] {
        const size_t bytes = store.mine();
        store.chain.precheck(store.transactions);
        return bytes;
      },
      [&] {
        if (!store.chain.accept(store.block).block) state.SkipWithError("a block was refused");
      });
}

void load(State& state) {
  Store store;
  const size_t bytes = store.mine();
  store.chain.accept(store.block);
  time_each(
      state, [&] { return bytes; }, [&] { DoNotOptimize(store.chain.load(store.block->hash())); });
}

void few(benchmark::internal::Benchmark* each) { each->UseManualTime()->Iterations(5); }
void many(benchmark::internal::Benchmark* each) { each->UseManualTime()->Iterations(200); }

BENCHMARK(fill_from_a_sketch)->Apply(many);
BENCHMARK(follow_a_recipe)->Apply(many);
BENCHMARK(check_digests)->Apply(many);
BENCHMARK_CAPTURE(finish, known, true)->Apply(many);
BENCHMARK_CAPTURE(finish, unknown, false)->Apply(many);
BENCHMARK(prepare)->Apply(many);
BENCHMARK(restore_a_piece)->ArgName("lost")->Arg(2)->Arg(16)->Apply(many);
BENCHMARK(code_objects)->Apply(many);
BENCHMARK(take_a_stripe)->Apply(many);
BENCHMARK(restore_from_parity)->Apply(many);
BENCHMARK(check_a_signature)->Apply(many);
BENCHMARK(agree_a_join)->Apply(many);
BENCHMARK(send_a_train)->ArgName("bytes")->Arg(100)->Arg(48'000)->Apply(many);
BENCHMARK(read_a_train)->ArgName("bytes")->Arg(100)->Arg(48'000)->Apply(many);
BENCHMARK(read_nothing)->Apply(many);
BENCHMARK(check_a_transaction)->Apply(few);
BENCHMARK(accept_when_checked)->Apply(few);
BENCHMARK(load)->Apply(many);

}  // namespace
}  // namespace tessera
BENCHMARK_MAIN();
