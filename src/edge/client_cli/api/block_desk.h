// Answers `GET /block/HASH`: from the newest blocks, else from the files of --blocks, else by
// fetching the block again. All but the reading of files happens on the server's thread.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>

#include "monitor/http.h"
#include "runner/runner.h"
#include "runner/worker.h"

namespace tessera::client_cli {

class BlockDesk {
 public:
  // Enough for readers that keep up.
  static constexpr size_t kKeptBlocks = 8;
  // Different blocks that are being looked for.
  static constexpr size_t kMostWanted = 256;

  using Post = std::function<void(std::function<void()>)>;

  // `files` may be empty. `post` leads to the server's thread.
  BlockDesk(runner::Runner& runner, std::filesystem::path files, uint32_t witness_time, Post post)
      : runner_(runner),
        files_(std::move(files)),
        witness_time_(witness_time),
        post_(std::move(post)) {}

  void ask(const ledger::Hash& block, monitor::Reply reply, Instant now);
  void on_block(const ledger::BlockPtr& block);
  void on_unavailable(const ledger::Hash& block);
  // As EventFeed's.
  void advance(Duration fresh_for, Instant now);
  // Nothing is posted after this.
  void close() { reader_.close(); }

 private:
  struct Wanted {
    std::vector<monitor::Reply> replies;
    Instant since;
    bool has_no_header = false;
    std::optional<ledger::Height> oldest;  // as in ChainPath
  };

  ledger::BlockPtr read(const ledger::Hash& block) const;
  // `header` is the one that it takes, if not the block's own.
  void fetch(const ledger::Hash& block, const std::optional<ledger::Hash>& header = {});
  void answer(const ledger::Hash& block, const monitor::Response& response);

  runner::Runner& runner_;
  const std::filesystem::path files_;
  const uint32_t witness_time_;
  const Post post_;
  boost::circular_buffer<ledger::BlockPtr> kept_{kKeptBlocks};
  std::map<ledger::Hash, Wanted> wanted_;
  runner::Worker reader_{[] {}};
};

}  // namespace tessera::client_cli
