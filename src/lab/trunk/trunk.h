// One host's connections to all the others of a run. They carry packets, results and the beats by
// which the hosts know each other's clocks, and nothing that a host would run.
//
// A connection that ends or falls silent fails the run on every host, with the reason that was
// found first. Any thread may call anything here.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>

#include "trunk/hosts.h"
#include "trunk/link.h"
#include "trunk/peer_clock.h"

namespace tessera::trunk {

// Several times the lag that makes a run void, so that a host that only lags is not taken for lost.
inline constexpr Duration kLongestSilence = 8s;
// Far more than one host needs beyond another to store the longest chain, or to judge a run.
inline constexpr Duration kLongestStep = 1h;

// Where one thread finds the frames for its doors.
class Inbox {
 public:
  void add(uint32_t door, ByteView bytes);
  // Replaces `frames` with all that has come.
  void take(Bytes& frames);
  // For a thread that does not look by the clock. It is readable from add() until take().
  int bell();

 private:
  std::mutex mutex_;
  Bytes frames_;
  Descriptor bell_;
};

class Trunk {
 public:
  // It is called once, on a thread of the trunk, when the others have been told. It should end the
  // process, whose other threads may be waiting for anything.
  using OnFailure = std::function<void(const std::string& reason)>;

  struct Usage {
    uint64_t train_bytes = 0;  // to other hosts, before anything was left out
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
    double peak_mbit = 0;  // in either direction, over a tenth of a second
    Duration transit{};    // the longest that a beat took to come here
    Duration clock_doubt{};
  };

  // `sockets` are from meet(). Doors are numbered below `doors`. It returns once it knows part 0's
  // clock.
  Trunk(Hosts hosts, uint32_t part, std::vector<Descriptor> sockets, uint32_t doors,
        OnFailure on_failure);

  const Hosts& hosts() const { return hosts_; }
  uint32_t part() const { return part_; }
  // Of part 0's monotonic clock, by which the hosts tell each other times.
  Duration clock_ahead() const { return clock_ahead_.load(std::memory_order_relaxed); }

  // Messages to another part arrive in order. await() gives nothing if that part has gone.
  // One that beats on but has said nothing within `patience`, as with a stalled disk, is lost too.
  void post(uint32_t to, ByteView message);
  std::optional<Bytes> await(uint32_t from, Duration patience = kLongestStep);

  // It lasts as long as the trunk. Frames for a door that leads to none are dropped.
  Inbox& make_inbox();
  void open_door(uint32_t door, Inbox& inbox) { doors_.at(door) = &inbox; }
  // To any part, this one too.
  void carry(uint32_t to, ByteView frames, size_t train_bytes);

  // Since the last call.
  Usage take_usage();

  // Fails the run, unless it has failed already, and waits until OnFailure has returned.
  void abandon(const std::string& reason);
  // This part has given its results, or part 0 has them all. A host that leaves then fails nothing.
  void relax() { relaxed_ = true; }

 private:
  struct Peer {
    Peer(uint32_t its_part, Descriptor socket) : part(its_part), link(std::move(socket)) {}

    uint32_t part;
    Link link;
    // These are for its pump.
    PeerClock clock;
    Instant heard = monotonic_now();
    Instant next_beat = kLongAgo;
    Instant next_write = kLongAgo;
    std::atomic<bool> written = true;
    std::atomic<bool> knows_of_failure = false;
    // These change under the mutex.
    std::atomic<bool> gone = false;
    std::deque<Bytes> messages;
  };

  Peer& peer_of(uint32_t part) { return peers_.at(part < part_ ? part : part - 1); }
  void pump(const std::stop_token& stop, size_t first, size_t every);
  void read(Peer& peer);
  void write(Peer& peer, Instant now);
  void take(Peer& peer, uint32_t door, ByteView bytes);
  void hear_beat(Peer& peer, const Beat& beat);
  void deliver(uint32_t door, ByteView bytes);
  void lose(Peer& peer, std::string_view how);
  void fail(const std::string& reason);
  void watch(Instant now);

  const Hosts hosts_;
  const uint32_t part_;
  const OnFailure on_failure_;
  std::deque<Peer> peers_;
  std::vector<std::atomic<Inbox*>> doors_;
  std::atomic<Duration> clock_ahead_{};
  std::atomic<bool> relaxed_ = false;
  std::atomic<uint64_t> train_bytes_ = 0;
  std::atomic<uint64_t> sent_bytes_ = 0;
  std::atomic<uint64_t> received_bytes_ = 0;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Inbox> inboxes_;
  bool knows_clock_ = part_ == 0;
  Usage usage_;
  Instant counted_ = monotonic_now();  // into usage_
  std::optional<std::string> failure_;
  Instant failed_at_;
  bool ended_ = false;  // OnFailure has returned.

  std::vector<std::jthread> pumps_;
};

}  // namespace tessera::trunk
