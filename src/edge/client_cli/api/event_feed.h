// The readers of `GET /events`. They share one log of lines, and each has only its place in that
// and its top block, so a slow one costs no memory and delays nobody. No I/O; one thread.
//
// 1. The log has the client's tips, and no `connect` or `disconnect` lines. Each reader gets those
//    that lead from its own top to each tip, ahead of the lines behind that tip. So one that
//    resumes, lags, or meets a reorganisation is served in the same way, and misses none.
// 2. A reader begins with the present tip and the lines that still stand, such as the status.
// 3. One that falls kKeptLines behind gets a `skipped` line, and begins like that again.
// 4. An event's id is the reader's top block after it, which is all that it needs to resume.
// 5. A block is refused as unknown only once the client has all the relays' headers and has stayed
//    fresh since the request for as long as it may lack a block. Otherwise the answer is "not yet",
//    after kPatience.
// 6. Each is told the safe height of its own chain: see readers_risk.h.
#pragma once

#include <map>
#include <variant>

#include "client_cli/api/chain_path.h"
#include "client_cli/ordered/readers_risk.h"
#include "monitor/http.h"

namespace tessera::client_cli {

inline constexpr Duration kPatience = 10s;

// The answer for a block whose header the client lacks, if one is due. `oldest` is as in ChainPath.
std::optional<monitor::Response> refusal_of(const ledger::Hash& block,
                                            std::optional<ledger::Height> oldest,
                                            Duration fresh_for, Duration waited);

class EventFeed {
 public:
  static constexpr size_t kMostReaders = 256;
  // Five days of 30 s blocks, in 12 MB.
  static constexpr size_t kKeptLines = 32'768;
  // A silent stream then gets a comment, so that either side notices if the other is gone.
  static constexpr Duration kQuiet = 5s;

  struct Host {
    // It is to call on_path() with find_path()'s result, later.
    std::function<void(uint64_t reader, const ledger::Hash& from, const ledger::Hash& to)> find;
    std::function<WallTime()> wall;
  };

  explicit EventFeed(Host host) : host_(std::move(host)) {}

  // With no `after`, the first block is the present tip.
  void add_reader(std::optional<ledger::Hash> after, monitor::Reply reply, Instant now);
  void on_path(uint64_t reader, const ChainPath& path);

  void add_tip(const ConnectedChain::Link& tip);
  void add_line(std::string line);
  // It stands, and comes last.
  void add_risk(const client::Risk& risk);
  // What later readers begin with under this name, if anything. They get these by name.
  void set_standing(const std::string& name, std::optional<std::string> line);
  // Call it a few times a second. `fresh_for` is 0 unless the client is fresh.
  void advance(Duration fresh_for, Instant now);

  size_t readers() const { return readers_.size(); }

 private:
  using Item = std::variant<std::string, ConnectedChain::Link, client::Risk>;
  struct Reader {
    enum class State : uint8_t { idle, finding, lost, opening, writing };
    State state = State::idle;
    monitor::Reply reply;  // until it has been called
    std::weak_ptr<monitor::Stream> stream;
    std::optional<ledger::Hash> top;
    bool is_placed = false;  // Its top is known to be among the headers.
    ledger::Hash sought;     // by the last find
    ReadersRisk risk;
    std::deque<Item> first;  // It gets these ahead of the log.
    uint64_t next = 0;       // of the log
    uint64_t first_seq = 0;
    uint64_t steps = 0;
    std::string text;  // to be written
    Instant waits_since = kNever;
    Instant written;
  };

  void append(Item item);
  void begin(Reader& reader) const;
  const Item* next_item(Reader& reader) const;
  static void take_item(Reader& reader);
  void add_step(Reader& reader, const ConnectedChain::Step& step) const;
  static void tell_risk(Reader& reader, const std::optional<client::Risk>& risk);
  void drive(uint64_t id);
  void gather(uint64_t id, Reader& reader);
  void send(uint64_t id, Reader& reader);
  void resume(uint64_t id);
  void refuse(uint64_t id, monitor::Response refusal);

  const Host host_;
  std::deque<Item> log_;
  uint64_t dropped_ = 0;  // from its front
  std::optional<ConnectedChain::Link> tip_;
  std::map<std::string, std::string> standing_;
  std::optional<client::Risk> risk_;
  std::map<uint64_t, Reader> readers_;
  uint64_t last_id_ = 0;
  Duration fresh_for_{};
  Instant now_;
};

}  // namespace tessera::client_cli
