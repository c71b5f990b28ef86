// The venue of a run in real time.
#include <pthread.h>
#include <sched.h>

#include <condition_variable>
#include <future>
#include <thread>

#include "base/error.h"
#include "swarm/log.h"
#include "swarm/ports.h"

namespace tessera::swarm {
namespace {

// It sleeps on the clock and never on a socket: waking a thread for each datagram would cost its
// sender, a relay on the same cores, more than the datagram does.
class ThreadWorker final : public Worker {
 public:
  explicit ThreadWorker(Log& log) : log_(log) {}

  PacketPool& pool() override { return pool_; }
  Ports& make_ports(std::optional<wire::Endpoint> only) override {
    return ports_.emplace(pool_, only);
  }
  Spoofer& make_spoofer() override { return spoofer_.emplace(); }

  void start(Step step) override {
    step_ = std::move(step);
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  void post(std::function<void()> order) override {
    const std::scoped_lock lock(mutex_);
    orders_.push_back(std::move(order));
  }

  void call(const std::function<void()>& order) override {
    if (!thread_.joinable()) return order();
    const auto task = std::make_shared<std::packaged_task<void()>>(order);
    std::future<void> done = task->get_future();
    post([task] { (*task)(); });
    done.get();
  }

  void stop() override {
    cpu();
    thread_ = {};
  }

  Duration cpu() override {
    clockid_t clock = 0;
    timespec used{};
    if (thread_.joinable() && pthread_getcpuclockid(thread_.native_handle(), &clock) == 0 &&
        clock_gettime(clock, &used) == 0) {
      cpu_ = std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
    }
    return cpu_;
  }

 private:
  void attempt(const std::function<void()>& work) {
    try {
      work();
    } catch (...) {
      failed_ = true;
      log_.fail(std::current_exception());
    }
  }

  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "swarm");
    std::vector<std::function<void()>> orders;
    while (!stop.stop_requested()) {
      const Instant began = monotonic_now();
      {
        const std::scoped_lock lock(mutex_);
        orders.swap(orders_);
      }
      for (const auto& order : orders) attempt(order);
      orders.clear();
      bool idle = true;
      if (!failed_) attempt([&] { idle = step_() != kAtOnce; });
      if (idle) std::this_thread::sleep_until(began + kTick);
    }
  }

  Log& log_;
  PacketPool pool_;
  std::optional<SocketPorts> ports_;
  std::optional<SocketSpoofer> spoofer_;
  Step step_;
  bool failed_ = false;
  Duration cpu_{};
  std::mutex mutex_;
  std::vector<std::function<void()>> orders_;
  std::jthread thread_;
};

class ThreadErrand final : public Errand {
 public:
  explicit ThreadErrand(Step step)
      : thread_(std::async(std::launch::async, &ThreadErrand::run, this, std::move(step))) {}
  ~ThreadErrand() override { stopping_.request_stop(); }

  void finish() override {
    stopping_.request_stop();
    thread_.get();
  }

 private:
  void run(const Step& step) const {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    for (Instant due = step(); due != kNever; due = step()) {
      std::condition_variable_any().wait_until(lock, stopping_.get_token(), due,
                                               [] { return false; });
      if (stopping_.stop_requested()) return;
    }
  }

  std::stop_source stopping_;
  std::future<void> thread_;
};

class ThisHost final : public Venue {
 public:
  bool is_virtual() const override { return false; }
  Instant now() const override { return monotonic_now(); }
  WallTime wall() const override { return wall_now(); }
  wire::Seed secret(SmallDice& /*dice*/) const override { return wire::SecretKey::random_seed(); }

  unsigned cores() const override {
    cpu_set_t cores;
    checked(sched_getaffinity(0, sizeof cores, &cores), "cannot count the cores");
    return CPU_COUNT(&cores);
  }
  void sleep_until(Instant time) override { std::this_thread::sleep_until(time); }
  std::unique_ptr<Worker> make_worker(Log& log) override {
    return std::make_unique<ThreadWorker>(log);
  }
  std::unique_ptr<Errand> start_errand(Errand::Step step) override {
    return std::make_unique<ThreadErrand>(std::move(step));
  }
};

}  // namespace

Venue& this_host() {
  static ThisHost host;
  return host;
}

}  // namespace tessera::swarm
