// The coin set at any held block, each seen through a view of its own.
//
// The database stands a few blocks below the best one. A view adds the layers on the way from there
// to its block, and moves nothing. Going back costs nothing for coins that are still unspent, since
// a coin's height tells whether it existed; only for the others are blocks and undo records read.
// A long side branch reads each of those once (see merged_layers.h).
//
// The layers up to the best block stay in memory, so the tip never waits for the log. They weigh at
// most kMostBatches batches; beyond that a block waits for the database to catch up. When a deep
// fork wins, the database changes over in the background. Searches start meanwhile from where it
// stood, as they did while that branch was a side branch.
#pragma once

#include <condition_variable>
#include <deque>
#include <shared_mutex>

#include "store/held_blocks.h"
#include "store/merged_layers.h"
#include "store/stored_coins.h"

namespace tessera::store {

// A held block is needed, and its bytes are damaged.
class UnreadableBlock : public DiskError {
 public:
  explicit UnreadableBlock(const ledger::Entry* block)
      : DiskError("the stored block " + block->hash.hex() + " is damaged"), entry(block) {}
  const ledger::Entry* entry;
};

// Nothing is left to build the database from.
class BaseLost : public DiskError {
 public:
  BaseLost()
      : DiskError("the coin set that the stored blocks build on is damaged; restart the relay") {}
};

// Safe to use from several threads. Anything that reads may throw DiskError, and CoinDamage unless
// it is called through mending().
class CoinState {
 public:
  using Entry = ledger::Entry;
  using Visit = std::function<void(const ledger::Coin&)>;

  // Looks for coins as they are after one block. If it is stopped, it can go on later.
  struct Search {
    const Entry* at = nullptr;
    ledger::OutPointSet wanted;
    ledger::CoinSet found;
    std::set<const Entry*> read;  // Blocks that were read from the log for it.
    Pace pace = [](uint64_t) {};  // Told of what is read without the database.

    // Settles the wanted coins that the layer has. See CoinLayer::leaves().
    void look_in(const CoinLayer& layer, bool forward, ledger::Height fork);
  };

  CoinState(const Images& images, const HeldBlocks& held, Workers& readers, const Options& options);

  // False if it was stopped.
  bool run(Search& search, const std::stop_token& stop);
  // The coins at the best block, as far as they can be had. They stay in memory for that block's
  // child, until many others have been asked for.
  ledger::CoinSet warm(ledger::OutPointSet outpoints);
  // In order of their outpoints.
  void for_each(const Entry* at, const Visit& visit);
  // Works out again the undo records of held blocks that each build on the one before, in one walk
  // down to an image. That is slow. `take` gets each that can be.
  void restore_undo(std::span<const Entry* const> run,
                    const std::function<void(const ledger::Block&, ByteView undo)>& take,
                    const Pace& pace);
  // Reads about so many coins of the database, to see that they can be. Returns where to go on.
  std::optional<ledger::OutPoint> check(const ledger::OutPoint& from, size_t count);

  // For a block that has just been stored.
  void add(const Entry* block, LayerPtr layer);
  // Brings the layers up to the best block into memory. One thread at a time.
  void keep_up();

  // The block that the database stands at, if any.
  const Entry* stored_at() const { return stored_.at(); }
  // About what an image takes, too.
  uint64_t stored_bytes() const { return stored_.bytes_taken(); }
  // Or one of so many parts of a batch.
  bool has_batch(size_t parts = 1) const;
  // Moves the database towards the best block by whole batches, or else by what there is.
  void settle();
  // No view is given while the result lives, and the next finds the database missing.
  std::unique_lock<std::shared_mutex> close();
  // Runs `action`. If that finds the database damaged, it is opened anew and `action` runs again.
  // Only if it still is, it is built again from an image or the genesis, up to near `target`, for a
  // last run.
  void mending(const Entry* target, const std::function<void()>& action);
  // How often it has come to that with a database that was in use, whoever found the damage.
  uint64_t faults_found() const { return faults_found_; }
  // Ends whatever takes long, now and from now on, with a DiskError.
  void stop() { stopping_.request_stop(); }

 private:
  using Step = StoredCoins::Step;
  using Position = StoredCoins::Position;
  static constexpr size_t kMostBatches = 8;

  // Keeps the database from being replaced.
  struct View {
    std::shared_lock<std::shared_mutex> lock;
    StoredCoins::PositionPtr position;
  };
  struct Way {
    std::vector<Step> steps;
    size_t weight = 0;
  };

  View view() const;
  View view_of(const Entry* at) const;
  LayerPtr layer_in_memory(const Entry* block) const;
  LayerPtr layer_of(const Entry* block, bool forward) const;
  bool is_far(const Entry* stored, const Entry* best) const;
  void begin_change_over();
  void end_change_over();
  void move_to_best();
  Way way(const Entry* from, const Entry* to, size_t most_weight) const;
  size_t search_layer(Search& search, const Entry* block, const Entry* fork, bool forward);
  const Entry* merge(MergedLayers& merged, const Entry* fork, const Entry* end, bool forward,
                     const std::stop_token& stop);
  void search_layers(Search& search, const Entry* fork, const Entry* end, bool forward,
                     bool may_merge, const std::stop_token& stop);
  void search_below(Search& search, const Entry* fork, const std::stop_token& stop);
  bool search_image(Search& search, const std::string& name, const Entry* at,
                    const std::stop_token& stop) const;
  bool search(Search& search, bool keep, const std::stop_token& stop);
  std::optional<ledger::OutPoint> visit_some(const Position& stored, const Entry* at,
                                             const ledger::OutPoint& from, const Visit& visit);
  void move_towards(const Entry* target, bool by_less);
  void move_on_from(const Entry* stored, bool by_less);
  bool start_from_image(const Entry* target);
  void start_below(const Entry* target);
  void open();
  void rebuild(const Entry* target);

  const Images& images_;
  const HeldBlocks& held_;
  Workers& readers_;
  size_t batch_weight_;
  std::function<void(std::string_view)> on_step_;
  std::function<void(std::string_view)> on_rebuild_;
  std::atomic<uint64_t> faults_found_ = 0;
  std::optional<uint64_t> too_little_room_;  // What an import had that filled the disk.
  StoredCoins stored_;
  std::stop_source stopping_;
  mutable std::shared_mutex rebuilding_;

  std::mutex merging_;
  MergedLayers merged_side_;
  MergedLayers merged_main_;  // The branch that the database is on.

  mutable std::mutex mutex_;
  bool writing_ = false;
  std::condition_variable written_;
  // The way from the database to the best block, as of the last keep_up().
  struct Near {
    const Entry* from = nullptr;
    const Entry* to = nullptr;
    size_t weight = 0;
    boost::unordered_flat_map<const Entry*, LayerPtr> layers;
  } near_;
  struct ChangeOver {
    StoredCoins::PositionPtr from;  // Null unless one is under way.
    ledger::Height until = 0;       // Higher blocks wait for the database.
  } change_over_;
  // The blocks stored last, on any branch, so that a race reads nothing from the log.
  std::map<const Entry*, LayerPtr> recent_;
  std::deque<const Entry*> recent_order_;
  size_t recent_weight_ = 0;
};

}  // namespace tessera::store
