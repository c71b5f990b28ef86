// What is mined in a run, who submits it, and what liars do about it.
#include "sim/draw.h"
#include "transfer/coding/sketch.h"

namespace tessera::sim {
namespace {

constexpr size_t kDeepFork = wire::kForkWindow + 5;

class BlockDraw {
 public:
  BlockDraw(World& world, std::deque<Puppet>& puppets, Tally& drawn)
      : world_(world), random_(world.random), puppets_(puppets), drawn_(drawn) {}

  std::vector<Time> draw() {
    if (random_.chance(0.5)) {
      const size_t unused_key = world_.pool_keys.size() - 1;
      puppets_.emplace_back(world_, random_.chance(0.3) ? std::optional(unused_key) : std::nullopt);
    }
    std::vector<Time> times(random_.between(2, 5));
    for (Time& time : times) time = random_.between(kFirstEvent, kLastEvent);
    std::ranges::sort(times);
    if (random_.chance(0.01)) {
      deep_reorganisation(times.front());
      return {times.front()};
    }
    for (const Time time : times) {
      (this->*random_.one_of({&BlockDraw::extension, &BlockDraw::extension, &BlockDraw::extension,
                              &BlockDraw::race, &BlockDraw::reorganisation,
                              &BlockDraw::children_first, &BlockDraw::poison}))(time);
    }
    return times;
  }

 private:
  const Block& mine(const Block& parent, Time time, miner::Flaw flaw = miner::Flaw::none) {
    const size_t most = world_.options.block_bytes;
    // Large blocks are costly to sign, so a run has two at most.
    const size_t bytes = random_.chance(0.5) && large_blocks_++ < 2
                             ? random_.between(most / 2, most)
                             : random_.one_of<size_t>({0, 1000});
    return world_.blocks.mine({.parent = parent.hash,
                               .bytes = bytes,
                               .time = block_time(time),
                               .flaw = flaw,
                               .variant = random_.below(2U)});
  }

  ClientHost& submitter() {
    // Pools come first among the clients, and nodes may submit too.
    return world_.clients[random_.below(random_.chance(0.8) ? 2 : world_.clients.size())];
  }

  void submit(const Block& block, Time time, ClientHost& client) {
    client::SubmitOptions how;
    if (random_.chance(0.4)) {
      how.first = {static_cast<wire::RelayId>(random_.below(world_.relays.size()))};
      how.only_first = random_.chance(0.5);
    }
    spread_transactions(block, time, client);
    if (!puppets_.empty() && random_.chance(0.5)) counterfeit(block, time);
    world_.scheduler.at(time, [&client, &block, how] { client.submit(block, how); });
  }

  void spread_transactions(const Block& block, Time time, ClientHost& miner) {
    const auto some = [&](double share) {
      std::vector<ledger::TxPtr> transactions = miner::loose_transactions(*block.block);
      std::erase_if(transactions, [&](const auto&) { return !random_.chance(share); });
      return transactions;
    };
    if (block.block->transactions().size() == 1 || random_.chance(0.4)) return;
    ++drawn_["transactions sent ahead"];
    const std::vector<ledger::TxPtr> ahead = some(random_.one_of({0.5, 0.9, 1.0}));
    world_.scheduler.at(time - random_.between(0s, 2s),
                        [&clients = world_.clients, &miner, &block, ahead] {
                          if (block.index % 3 == 0) return miner.send_ahead(ahead);
                          // A forecast needs the word of two.
                          for (ClientHost& client : clients) {
                            if (client.spec().pool_key)
                              client.send_ahead(ahead, client::Audience::everyone);
                          }
                        });
    for (ClientHost& client : world_.clients) {
      if (random_.chance(0.6)) client.learn(some(random_.one_of({0.5, 0.9, 1.0})));
    }
  }

  // A liar offers the block's header first, with anything but its body.
  void counterfeit(const Block& block, Time time) {
    using Manner = FalseOffer::Manner;
    Bytes sketch = random_.chance(0.5) ? transfer::make_sketch(*block.block) : Bytes{};
    if (!sketch.empty() && random_.chance(0.5)) sketch[random_.below(sketch.size())] ^= 1;
    const auto manner = random_.one_of(
        {Manner::willing, Manner::willing, Manner::half, Manner::silent, Manner::vandal});
    const bool mutant = manner == Manner::willing;
    FalseOffer offered = FalseOffer::of(
        mutant ? mutant_of(*block.block, miner::Mutation(random_.below(3))) : block.bytes, manner,
        std::move(sketch));
    // A true description with a false body passes for one more source of the true block.
    if (mutant && offered.body.size() == block.bytes.size() && random_.chance(0.5)) {
      offered.info = FalseOffer::of(block.bytes, manner, offered.sketch).info;
    }
    ++drawn_[mutant ? "mutant offers" : "stalling offers"];
    world_.scheduler.at(time - random_.one_of<Duration>({0ms, 5ms, 500ms}),
                        [&puppet = puppets_.front(), offered] { puppet.offer(offered, ~Hosts{}); });
  }

  void extension(Time time) {
    ++drawn_["extensions"];
    ClientHost& client = submitter();
    submit(mine(world_.blocks.best(), time), time, client);
  }

  void race(Time time) {
    ++drawn_["races"];
    const Block& parent = world_.blocks.best();
    for (size_t rival = 0; rival < 2; ++rival) {
      const Time found = time + random_.between(0ms, 100ms);
      submit(mine(parent, time), found, world_.clients[rival]);
    }
  }

  // A branch that falls short of the tip, ties with it or overtakes it.
  void reorganisation(Time time) {
    ++drawn_["competing branches"];
    const Block* at = &world_.blocks.best();
    const size_t depth =
        std::min<size_t>(random_.between(1, 5), at->height - world_.blocks.prefix_tip().height);
    for (size_t step = 0; step < depth; ++step) at = at->parent;
    ClientHost& client = submitter();
    for (size_t length = random_.between(std::max<size_t>(depth, 2) - 1, depth + 1); length > 0;
         --length) {
      at = &mine(*at, time);
      submit(*at, time, client);
    }
  }

  // The relays start with a long chain, and a branch that leaves it beyond the fork window wins.
  void deep_reorganisation(Time time) {
    ++drawn_["reorganisations beyond the fork window"];
    const Block& fork = world_.blocks.prefix_tip();
    world_.observer.expect_backlog(kDeepFork);
    world_.send_bounds = kLooseSendBounds;
    world_.blocks.mine_branch(fork, kDeepFork);
    for (RelayHost& relay : world_.relays) relay.preload();
    ClientHost& client = submitter();
    for (const Block* block : world_.blocks.mine_branch(fork, kDeepFork + 1)) {
      world_.scheduler.at(time, [&client, block] { client.submit(*block); });
    }
  }

  void children_first(Time time) {
    ++drawn_["children before parents"];
    for (uint64_t left = random_.between(2, 3); left > 0; --left) {
      const Time late = time + static_cast<int>(left - 1) * random_.between(1ms, 800ms);
      ClientHost& client = submitter();
      submit(mine(world_.blocks.best(), time), late, client);
    }
  }

  // An invalid block with real work, and perhaps a child of it that has more work than the tip.
  void poison(Time time) {
    ++drawn_["invalid blocks"];
    if (puppets_.empty()) puppets_.emplace_back(world_);
    const auto flaw = random_.one_of(cheap_flaws());
    const Block* block = &mine(world_.blocks.best(), time, flaw);
    for (bool more = true; more; more = random_.chance(0.3)) {
      world_.scheduler.at(time, [&puppet = puppets_.front(), block] {
        puppet.offer(FalseOffer::of(block->bytes), ~Hosts{}, 1s);
        puppet.pry(*block, 1s);
      });
      if (block->block != nullptr && random_.chance(0.5)) {
        world_.scheduler.at(time, [&client = submitter(), block] { client.submit(*block); });
      }
      block = &mine(*block, time);
    }
  }

  // The others need megabytes. tests/attacks has them all.
  std::vector<miner::Flaw> cheap_flaws() const {
    std::vector<miner::Flaw> flaws = miner::all_flaws(world_.blocks.params());
    std::erase(flaws, miner::Flaw::too_large);
    return flaws;
  }

  World& world_;
  Dice& random_;
  std::deque<Puppet>& puppets_;
  Tally& drawn_;
  size_t large_blocks_ = 0;
};

}  // namespace

std::vector<Time> draw_blocks(World& world, std::deque<Puppet>& puppets, Tally& drawn) {
  return BlockDraw(world, puppets, drawn).draw();
}

}  // namespace tessera::sim
