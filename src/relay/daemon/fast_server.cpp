#include "daemon/fast_server.h"

#include <sys/epoll.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "base/error.h"
#include "daemon/readers.h"
#include "net/udp.h"

namespace tessera::daemon {
namespace {

using gate::Queue;

class FastServer {
 public:
  explicit FastServer(supervisor::ChildResources& resources)
      : resources_(resources),
        path_({resources.keyring(), resources.cache(), resources.shared().port,
               resources.shared().fast, resources.order(), resources.shared().limits.fast},
              monotonic_now(), wall_now()) {}

  [[noreturn]] void read(const QueueReader& reader) {
    Reading reading = begin(reader);
    const Descriptor watcher = watch(reading.sockets);
    const bool pulses = reader.queue == Queue::polls;
    const int patience_ms = pulses ? static_cast<int>(supervisor::kFastPulse / 1ms) : -1;
    for (;;) {
      if (pulses) resources_.shared().fast_pulse = monotonic_now();
      epoll_event ready{};
      if (epoll_wait(watcher.get(), &ready, 1, patience_ms) != 1) continue;
      if (!read_batch(reading, static_cast<uint16_t>(ready.data.u32))) {
        const bool is_short = resources_.shared().fast.is_short(monotonic_now());
        std::this_thread::sleep_for(
            reader.nap_after(std::exchange(reading.since_nap, {}), is_short));
      } else if (reader.helped) {
        ++reading.backlogs;
        reading.backlogs.notify_one();
      }
    }
  }

  [[noreturn]] void help(const QueueReader& reader) {
    for (Reading reading = begin(reader);;) {
      const uint32_t seen = reading.backlogs;
      bool more = false;
      for (size_t local = 0; local < reading.sockets.size(); ++local)
        more |= read_batch(reading, static_cast<uint16_t>(local));
      if (!more) reading.backlogs.wait(seen);
    }
  }

  [[noreturn]] void serve() {
    pthread_setname_np(pthread_self(), "serve");
    // Waiting for room in the send buffer finds the port's pace if no setting gives it.
    net::UdpOutbox outbox(resources_.client_sockets(kDataQueue), net::UdpOutbox::WhenFull::wait);
    alignas(64) transfer::TrainBuffer buffer{};
    for (uint64_t failures = 0;;) {
      const uint32_t rung = bell_;
      const Instant now = monotonic_now();
      const Instant next = path_.serve(now, outbox, buffer);
      flush(outbox, failures);
      if (next == kNever) {
        bell_.wait(rung);
      } else if (next > now) {
        std::this_thread::sleep_until(next);
      }
    }
  }

 private:
  // What a thread needs to read one queue.
  struct Reading {
    std::vector<int> sockets;
    std::atomic<uint32_t>& backlogs;
    net::UdpOutbox outbox;
    net::Receiver receiver{net::Receiver::Unit::datagrams};
    uint64_t failures = 0;
    Batch since_nap{};
  };

  Reading begin(const QueueReader& reader) {
    pthread_setname_np(pthread_self(), reader.name);
    setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, 0) + reader.niceness);
    return {resources_.client_sockets(reader.queue), backlogs_[static_cast<size_t>(reader.queue)],
            net::UdpOutbox(resources_.client_sockets(reader.replies_through()))};
  }

  // Returns whether the batch was full.
  bool read_batch(Reading& reading, uint16_t local) {
    const size_t count = reading.receiver.receive(
        reading.sockets[local], local, [&](const wire::Path& path, ByteView datagram, Instant now) {
          reading.since_nap.add(datagram);
          path_.receive(path, datagram, now, reading.outbox);
        });
    if (path_.waiting() > 0) ring();
    flush(reading.outbox, reading.failures);
    return count == reading.receiver.batch();
  }

  static Descriptor watch(const std::vector<int>& sockets) {
    Descriptor watcher(checked(epoll_create1(EPOLL_CLOEXEC), "making an epoll instance"));
    for (uint32_t i = 0; i < sockets.size(); ++i) {
      epoll_event event{.events = EPOLLIN | EPOLLEXCLUSIVE, .data = {.u32 = i}};
      checked(epoll_ctl(watcher.get(), EPOLL_CTL_ADD, sockets[i], &event), "watching a socket");
    }
    return watcher;
  }

  void flush(net::UdpOutbox& outbox, uint64_t& reported_failures) {
    outbox.flush();
    const uint64_t more = outbox.failures() - std::exchange(reported_failures, outbox.failures());
    if (more > 0) resources_.shared().fast_send_failures += more;
  }

  // Each batch wakes one more serving thread for as long as requests wait.
  void ring() {
    ++bell_;
    bell_.notify_one();
  }

  supervisor::ChildResources& resources_;
  fastpath::FastPath path_;
  std::atomic<uint32_t> bell_{0};  // changes when there is work for idle serving threads
  std::array<std::atomic<uint32_t>, gate::kQueues> backlogs_{};  // likewise, for a queue's helpers
};

}  // namespace

void run_fast_path(supervisor::ChildResources& resources) {
  // If a thread cannot be started, those before it run on until the process ends.
  FastServer& server = *new FastServer(resources);
  for (const QueueReader& reader : kReaders) {
    std::thread(&FastServer::read, &server, reader).detach();
    for (unsigned i = 0; i < reader.helpers(resources.threads()); ++i)
      std::thread(&FastServer::help, &server, reader).detach();
  }
  for (unsigned i = 0; i < resources.threads(); ++i) {
    std::thread(&FastServer::serve, &server).detach();
  }
  for (;;) pause();
}

}  // namespace tessera::daemon
