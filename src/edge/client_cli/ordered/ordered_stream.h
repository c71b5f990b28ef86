// The lines of `follow --ordered`, numbered so that one stream goes on through any number of kills.
//
// 1. A line is on disk, with the chain that it leads to, before it is printed. So the next run
//    knows every block that the reader may have connected, and can disconnect it.
// 2. The next run first prints the lines that are not known to be safe. A file keeps each line that
//    was written, so a kill repeats one at most: see told_note.h. No line is forgotten before that
//    file is synced. The reader of a pipe may be killed too, so only an end in good order notes its
//    lines.
// 3. Only the reader knows what it has taken. So the last lines that were written are kept too, to
//    be repeated if it has died, and to find the place that it names: see readers_place.h.
// 4. A block is connected only if its file is there, or has just been written. Any other is fetched
//    again.
// 5. A reader's top that the stream does not know replaces nothing until it is found on the best
//    chain. Only a client that is fresh can show that it is not there: see named_branch.h.
// 6. A reader that names a block, or a height above the stream, may have had lines of a state that
//    has since been lost or restored. So the numbers then go on from the time in microseconds.
// 7. If blocks of a gap come after all, those above it are disconnected, and connected again.
//
// The state directory has the chain and those lines in `ordered`, and the note in `ordered-told`.
// The former has up to 700 KB, so a lone `connect` only appends a record to it. Each record has a
// sync of its own, and is then followed by a byte. So only one that ends the file can be torn, and
// then its line was never printed.
#pragma once

#include <functional>
#include <mutex>

#include "base/durable.h"
#include "client_cli/ordered/named_branch.h"
#include "client_cli/ordered/readers_place.h"
#include "client_cli/ordered/told_blocks.h"
#include "client_cli/ordered/told_note.h"
#include "runner/runner.h"

namespace tessera::client_cli {

class OrderedStream final : public runner::Keeper {
 public:
  // Three times what a pipe holds.
  static constexpr size_t kKeptLines = 1024;

  struct Options {
    std::filesystem::path state;   // may be empty
    std::filesystem::path blocks;  // likewise
    // The stored stream goes on if this names nothing, or only the height that it named last.
    ReadersPlace place;
    bool prints_to_a_file = true;
    int output = -1;  // the descriptor that `print` leads to
    std::function<void(const std::string& line)> print;
    // As runner::Runner's.
    std::function<void(const ledger::Hash& block)> fetch;
    std::function<void()> reach_back;
  };

  explicit OrderedStream(Options options);

  // It only reads.
  std::optional<ledger::Height> open(std::optional<ledger::Height> first,
                                     const ledger::HeaderTree* stored) override;
  // Call it next, before all below.
  void resume();
  // After the lines that resume() has repeated: that block, if there is one, and its height.
  std::pair<std::optional<ledger::Hash>, ledger::Height> readers_top() const;

  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override;
  void on_header(const ledger::Entry& entry) override {
    if (named_branch_) named_branch_->on_header(entry);
  }
  void on_announcement(const wire::Announcement& announcement) override {
    if (named_branch_) named_branch_->on_announcement(announcement);
  }
  void on_diagnosis(const client::Diagnosis& diagnosis) override {
    top_is_best_ = diagnosis.status == client::Status::fresh;
  }
  void on_settled(const ledger::Entry& top, ledger::Height start,
                  const transfer::RangeSet& gaps) override;
  void on_root(const ledger::Entry& root, const ledger::Entry& tip) override;
  void on_unavailable(const ledger::Entry& entry) override { unavailable_.insert(entry.hash); }
  Kept commit() override;

  // For any line, from any one thread.
  void on_written(std::string_view line);
  // The only way in which the output may be synced, since a failure is reported once. After one it
  // always throws, and the next run repeats all lines that are kept. Any thread may call it.
  void sync_output();
  // At the end: the reader has taken all that was written, or will never.
  void on_all_taken();
  void on_reader_gone() const;

 private:
  struct Record {
    ConnectedChain::Link block;
    ledger::Work work;
    int64_t time_ms = 0;
    uint64_t dropped = 0;
    TESSERA_FIELDS(block, work, time_ms, dropped)
  };

  void load();
  // Returns whether the last one is torn.
  bool replay(ByteView records);
  void save();
  void append_or_save();
  std::string next_line(const ConnectedChain::Step& step, WallTime time);
  Resumption resumption_at(const ReadersPlace& place, const ledger::HeaderTree* stored) const;
  void begin_at(Resumption resumption);
  bool has_files(const ledger::Entry& top, ledger::Height from);
  size_t below_late_blocks(const ledger::Entry& top) const;
  const ConnectedChain::Link* named_top() const;
  void accept_named_top(const ledger::Work& work);
  const ledger::Entry* top_to_follow();
  void follow();
  void forget_old_lines();
  void note_told(bool is_final);

  const Options options_;
  std::optional<ConnectedChain> chain_;
  ToldBlocks past_;
  std::optional<NamedBranch> named_branch_;
  ledger::Height named_ = 0;            // by the last --from
  const ledger::Entry* top_ = nullptr;  // if it is still to be told
  transfer::RangeSet gaps_;
  bool top_is_best_ = false;
  std::set<client::Deliveries::Place> written_;  // in this run, and not connected yet
  std::set<ledger::Hash> fetched_;
  std::set<ledger::Hash> unavailable_;
  bool found_readers_top_ = false;  // and has not stored it yet
  bool reaches_back_ = false;
  ledger::Work reached_;
  uint64_t seq_ = 0;        // of the last line
  uint64_t first_seq_ = 1;  // of the first since a place was named
  std::vector<std::string> unsaved_;
  std::optional<Record> lone_;  // if it stands for all that is unsaved
  std::optional<Folder> folder_;
  std::optional<DurableFile> file_;  // as this run has last saved it
  uint64_t file_bytes_ = 0;
  size_t records_ = 0;
  uint64_t synced_ = 0;  // `told_` at the output's last sync

  std::mutex mutex_;
  std::deque<std::string> lines_;
  // These count lines, through all streams of the state.
  uint64_t dropped_ = 0;  // from the front of `lines_`
  uint64_t told_ = 0;
  ToldNote note_;

  std::mutex syncing_;
  std::exception_ptr failed_sync_;
};

}  // namespace tessera::client_cli
