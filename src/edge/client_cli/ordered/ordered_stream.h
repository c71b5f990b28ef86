// The lines of `follow --ordered`, numbered so that one stream goes on through any number of kills.
//
// 1. A line is on disk, with the chain that it leads to, before it is printed. So the next run
// knows
//    every block that the reader may have connected, and can disconnect it.
// 2. The next run first prints the lines that are not known to have been written. That is noted
//    after each line, with no sync: a kill repeats one line at most, and a power cut a few.
//
// The state directory has the chain and those lines in `ordered`, and the note in `ordered-told`.
#pragma once

#include <functional>
#include <mutex>

#include "base/files.h"
#include "client_cli/ordered/connected_chain.h"

namespace tessera::client_cli {

class OrderedStream {
 public:
  using Print = std::function<void(const std::string& line)>;

  // It only reads. `state` may be empty. The stored stream goes on, unless it began at another
  // height than `from`.
  OrderedStream(std::filesystem::path state, std::optional<ledger::Height> from, Print print);

  // The client must deliver the blocks from here up. Nothing: it begins where the client does.
  std::optional<ledger::Height> next() const;
  // Call it once this process owns the state directory, and before the others below.
  void resume();

  // As client::Listener's. `top` must stay valid until the next flush(). While blocks come faster
  // than the disk could record them singly, their lines wait for that, unless `is_newest`.
  void on_settled(const ledger::Entry& top, ledger::Height start, const transfer::RangeSet& gaps,
                  bool is_newest);
  void flush();
  // For any line, from any thread.
  void on_written(std::string_view line);

 private:
  void load();
  void save();

  const std::filesystem::path state_;
  const Print print_;
  std::optional<ConnectedChain> chain_;
  std::optional<ledger::Height> first_top_;
  const ledger::Entry* top_ = nullptr;  // if it is still to be told
  transfer::RangeSet gaps_;
  Instant rested_ = kLongAgo;
  uint64_t seq_ = 0;  // of the last line

  std::mutex mutex_;
  std::deque<std::string> unwritten_;
  uint64_t told_ = 0;  // the `seq` before those
  Descriptor note_;
};

}  // namespace tessera::client_cli
