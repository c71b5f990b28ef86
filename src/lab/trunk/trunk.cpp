#include "trunk/trunk.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include "base/error.h"
#include "swarm/venue.h"

namespace tessera::trunk {
namespace {

// The trunk's own frames.
constexpr uint32_t kMessageDoor = UINT32_MAX;
constexpr uint32_t kBeatDoor = UINT32_MAX - 1;
constexpr uint32_t kFailureDoor = UINT32_MAX - 2;

constexpr Duration kBeatPeriod = 50ms;
constexpr Duration kCountPeriod = 100ms;
// A host writes to its peers in turn, 10,000 times a second in all, since a virtual machine pays
// more for a segment than for its bytes. Among 28 hosts a frame then waits for 2.7 ms at most,
// which is part of the emulated link's delay. A full segment does not wait.
constexpr Duration kWriteGap = 100us;
constexpr size_t kFullBytes = 64 << 10;
// Seconds of any trunk that could keep up.
constexpr size_t kMostQueuedBytes = size_t{1} << 30;
// For last words to reach the others.
constexpr Duration kFarewell = 2s;
constexpr size_t kPeersPerPump = 8;
constexpr size_t kMostPumps = 4;
// A real link does not slow down when its ends are busy. But a thread that wakes this often at -15
// starved the relays' background threads for seconds (journal/many-hosts.md).
constexpr int kNiceness = -5;

Bytes frame(uint32_t door, ByteView bytes) {
  Bytes whole;
  append_frame(whole, door, bytes);
  return whole;
}

}  // namespace

void Inbox::add(uint32_t door, ByteView bytes) {
  const std::scoped_lock lock(mutex_);
  if (frames_.empty() && bell_.get() >= 0) eventfd_write(bell_.get(), 1);
  append_frame(frames_, door, bytes);
}

void Inbox::take(Bytes& frames) {
  frames.clear();
  const std::scoped_lock lock(mutex_);
  frames.swap(frames_);
  eventfd_t rings = 0;
  if (!frames.empty() && bell_.get() >= 0) eventfd_read(bell_.get(), &rings);
}

int Inbox::bell() {
  const std::scoped_lock lock(mutex_);
  if (bell_.get() < 0) {
    bell_ = Descriptor(
        checked(eventfd(frames_.empty() ? 0 : 1, EFD_NONBLOCK | EFD_CLOEXEC), "making an eventfd"));
  }
  return bell_.get();
}

Trunk::Trunk(Hosts hosts, uint32_t part, std::vector<Descriptor> sockets, uint32_t doors,
             OnFailure on_failure)
    : hosts_(std::move(hosts)), part_(part), on_failure_(std::move(on_failure)), doors_(doors) {
  for (uint32_t other = 0; other < hosts_.size(); ++other) {
    if (other != part_) peers_.emplace_back(other, std::move(sockets[other]));
  }
  const size_t pumps = std::clamp<size_t>(peers_.size() / kPeersPerPump, 1, kMostPumps);
  for (size_t first = 0; first < pumps; ++first)
    pumps_.emplace_back([=, this](const std::stop_token& stop) { pump(stop, first, pumps); });
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return knows_clock_ || ended_; });
}

void Trunk::post(uint32_t to, ByteView message) {
  peer_of(to).link.queue(frame(kMessageDoor, message));
}

std::optional<Bytes> Trunk::await(uint32_t from, Duration patience) {
  Peer& peer = peer_of(from);
  std::unique_lock lock(mutex_);
  const auto has_news = [&] { return failure_ ? ended_ : peer.gone || !peer.messages.empty(); };
  if (!changed_.wait_for(lock, patience, has_news)) {
    lock.unlock();
    lose(peer, fmt::format("part {} waited {} s for its next step", part_, patience / 1s));
    lock.lock();
    changed_.wait(lock, has_news);
  }
  if (failure_ || peer.messages.empty()) return std::nullopt;
  Bytes message = std::move(peer.messages.front());
  peer.messages.pop_front();
  return message;
}

Inbox& Trunk::make_inbox() {
  const std::scoped_lock lock(mutex_);
  return inboxes_.emplace_back();
}

void Trunk::carry(uint32_t to, ByteView frames, size_t train_bytes) {
  if (to == part_) {
    for_each_frame(frames, [this](uint32_t door, ByteView bytes) { deliver(door, bytes); });
    return;
  }
  Peer& peer = peer_of(to);
  if (peer.gone) return;
  if (peer.link.queued() > kMostQueuedBytes)
    return lose(peer, fmt::format("its trunk from part {} cannot carry the traffic", part_));
  train_bytes_ += train_bytes;
  peer.link.queue(frames);
}

void Trunk::deliver(uint32_t door, ByteView bytes) {
  if (door >= doors_.size()) return;
  if (Inbox* inbox = doors_[door]) inbox->add(door, bytes);
}

Trunk::Usage Trunk::take_usage() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(usage_, {});
}

void Trunk::abandon(const std::string& reason) {
  fail(reason);
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return ended_; });
}

// It sleeps on the clock, as the swarm's threads do, and so reads in batches.
void Trunk::pump(const std::stop_token& stop, size_t first, size_t every) {
  pthread_setname_np(pthread_self(), "trunk");
  setpriority(PRIO_PROCESS, 0, kNiceness);  // Without the privilege, the lag tells.
  std::vector<pollfd> sockets;
  for (size_t index = first; index < peers_.size(); index += every)
    sockets.push_back({peers_[index].link.descriptor(), POLLIN, 0});
  while (!stop.stop_requested()) {
    const Instant now = monotonic_now();
    poll(sockets.data(), sockets.size(), 0);
    for (size_t index = first; pollfd & socket : sockets) {
      Peer& peer = peers_[std::exchange(index, index + every)];
      if (socket.revents != 0) read(peer);
      if (now - peer.heard > kLongestSilence) {
        lose(peer,
             fmt::format("part {} heard nothing from it for {} s", part_, kLongestSilence / 1s));
      }
      if (peer.gone) socket.fd = -1;
      write(peer, monotonic_now());
    }
    if (first == 0) watch(now);
    std::this_thread::sleep_until(now + swarm::kTick);
  }
}

void Trunk::read(Peer& peer) {
  const std::optional<size_t> size =
      peer.link.read([&](uint32_t door, ByteView bytes) { take(peer, door, bytes); });
  if (!size) return lose(peer, fmt::format("its connection to part {} ended", part_));
  received_bytes_ += *size;
  peer.heard = monotonic_now();
}

// One that was given up for its silence is still told why.
void Trunk::write(Peer& peer, Instant now) {
  if (now < peer.next_write && peer.written && peer.link.queued() < kFullBytes) return;
  peer.next_write = now + (std::ssize(peers_) * kWriteGap);
  if (now >= peer.next_beat && !peer.gone) {
    peer.next_beat = now + kBeatPeriod;
    peer.link.queue(frame(kBeatDoor, bytes_of(peer.clock.beat(now))));
  }
  peer.written = false;
  sent_bytes_ += peer.link.write();
  peer.written = !peer.link.is_blocked();
}

void Trunk::take(Peer& peer, uint32_t door, ByteView bytes) {
  if (door == kBeatDoor) {
    hear_beat(peer, Reader(bytes).get<Beat>());
  } else if (door == kFailureDoor) {
    peer.knows_of_failure = true;
    if (part_ != 0 || !relaxed_) fail({bytes.begin(), bytes.end()});
  } else if (door == kMessageDoor) {
    const std::scoped_lock lock(mutex_);
    peer.messages.emplace_back(bytes.begin(), bytes.end());
    changed_.notify_all();
  } else {
    deliver(door, bytes);
  }
}

void Trunk::hear_beat(Peer& peer, const Beat& beat) {
  const Duration transit = peer.clock.hear(beat, monotonic_now());
  const std::scoped_lock lock(mutex_);
  usage_.transit = std::max(usage_.transit, transit);
  const std::optional<PeerClock::Offset>& offset = peer.clock.offset();
  if (peer.part != 0 || !offset) return;
  clock_ahead_ = offset->ahead;
  usage_.clock_doubt = std::max(usage_.clock_doubt, offset->doubt);
  if (!std::exchange(knows_clock_, true)) changed_.notify_all();
}

void Trunk::lose(Peer& peer, std::string_view how) {
  if (peer.gone) return;
  if (!relaxed_) fail(fmt::format("{} was lost: {}", hosts_.name(peer.part), how));
  const std::scoped_lock lock(mutex_);
  peer.gone = true;
  changed_.notify_all();
}

void Trunk::fail(const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  if (failure_) return;
  failure_ = reason;
  failed_at_ = monotonic_now();
  for (Peer& peer : peers_) peer.link.queue(frame(kFailureDoor, bytes_of_text(reason)));
}

// Counts the traffic, and ends a run that has failed once the others know.
void Trunk::watch(Instant now) {
  std::unique_lock lock(mutex_);
  if (now - counted_ >= kCountPeriod) {
    const uint64_t sent = sent_bytes_.exchange(0);
    const uint64_t received = received_bytes_.exchange(0);
    const double bits = 8 * static_cast<double>(std::max(sent, received));
    usage_.peak_mbit = std::max(usage_.peak_mbit, bits / 1e6 / to_seconds(now - counted_));
    usage_.sent_bytes += sent;
    usage_.received_bytes += received;
    usage_.train_bytes += train_bytes_.exchange(0);
    counted_ = now;
  }
  if (!failure_ || ended_) return;
  const bool all_know = std::ranges::all_of(peers_, [](const Peer& peer) {
    return (peer.gone || peer.knows_of_failure) && peer.link.queued() == 0 && peer.written;
  });
  if (!all_know && now < failed_at_ + kFarewell) return;
  const std::string reason = *failure_;
  lock.unlock();
  on_failure_(reason);
  lock.lock();
  ended_ = true;
  changed_.notify_all();
}

}  // namespace tessera::trunk
