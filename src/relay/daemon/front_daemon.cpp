#include "daemon/front_daemon.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/warm_heap.h"
#include "daemon/feed_link.h"
#include "daemon/front_status.h"
#include "daemon/pages.h"
#include "daemon/readers.h"
#include "daemon/workers.h"
#include "monitor/logging.h"
#include "net/send_crew.h"

namespace tessera::daemon {
namespace {

using supervisor::ChildResources;

class FrontDaemon {
 public:
  FrontDaemon() {
    if (!config_) return;
    monitor::start_logging("front");
    pages_.emplace(*config_, on_loop(false));
    pages_->answer_with(on_loop(true), on_loop(false));
  }

  [[noreturn]] void run() {
    for (;;) {
      Instant next = front_.advance(monotonic_now());
      clients_.flush();
      const Instant now = monotonic_now();
      next = std::min(next, tend_link(now));
      shared_.front_send_failures = clients_.failures();
      shared_.front_pulse = now;
      if (now > shared_.fast_pulse.load() + 2 * supervisor::kFastPulse)
        shared_.fast.stalled_at = now;

      watched_ = {link_->watch(), {mailbox_.descriptor(), POLLIN}};
      for (const Input& input : inputs_)
        watched_.push_back({has_room(input, now) ? input.socket : -1, POLLIN});
      keep_heap_warm(4);  // A block, and its stripes.
      wait_until(next, watched_);
      if ((watched_[kLink].revents & ~POLLOUT) != 0) link_->read(monotonic_now());
      for (size_t i = 0; i < inputs_.size(); ++i) {
        if (watched_[kFirstInput + i].revents != 0) drain(inputs_[i]);
      }
      link_->write(now);  // An offer waits for no wave.
      if (watched_[kMail].revents != 0) mailbox_.deliver();
    }
  }

 private:
  enum Watch : uint8_t { kLink, kMail, kFirstInput };
  struct Input {
    int socket;
    uint16_t local;
    feed::Rank rank;
  };

  std::vector<Input> find_inputs() const {
    std::vector<Input> inputs;
    for (size_t rank = 0; rank < feed::kQueues.size(); ++rank) {
      for (uint16_t local = 0; const int socket : resources_.client_sockets(feed::kQueues[rank]))
        inputs.push_back({socket, local++, static_cast<feed::Rank>(rank)});
    }
    return inputs;
  }

  bool has_room(const Input& input, Instant now) const {
    return front_.room(input.rank, now) >= receiver_.batch();
  }

  void drain(const Input& input) {
    const auto take = std::bind_front(&front::Front::receive, &front_, input.rank);
    for (size_t left = kClientBatches[static_cast<size_t>(input.rank)]; left > 0; --left) {
      if (receiver_.receive(input.socket, input.local, take) < receiver_.batch() ||
          !has_room(input, monotonic_now()))
        break;
    }
  }

  Instant tend_link(Instant now) {
    if (link_) {
      link_->write(now);
      if (config_) note_trouble(now);
      if (!link_->line->closed) return kNever;
    }
    if (now < dial_at_) return dial_at_;
    dial_at_ = now + FeedLink::kDialGap;
    link_ = config_ ? FeedLink::dial(config_->feed, config_->secret, now)
                    : FeedLink::knock(resources_.door(), now);
    front_.attach(link_->line, now);
    return now;
  }

  void note_trouble(Instant now) {
    std::string trouble = trouble_;
    if (link_->line->closed) {
      trouble = link_->trouble;
    } else if (link_->proven_secret() && front_.fed(now)) {
      trouble.clear();
    } else if (trouble.empty()) {
      trouble = "its answers come too late";
    }
    if (std::exchange(trouble_, trouble) == trouble) return;
    trouble.empty() ? spdlog::info("it has its feed") : spdlog::warn("it has no feed: {}", trouble);
  }

  monitor::Handler on_loop(bool controls) {
    return [this, controls](const monitor::Request& request, const monitor::Reply& reply) {
      mailbox_.post([=, this](Instant now) {
        const bool orders = controls && request.target == "/drain";
        if (orders) shared_.fast.drains = request.body == "true";
        const std::string trouble = front_.fed(now)    ? ""
                                    : trouble_.empty() ? "it is late"
                                                       : trouble_;
        reply(front_page(orders ? "/status" : request.target,
                         make_front_status(config_.value(), resources_, front_, trouble, now)));
      });
    };
  }

  ChildResources resources_{ChildResources::Part::front};
  supervisor::SharedState& shared_ = resources_.shared();
  // Only on a machine of its own.
  const std::optional<settings::FrontConfig> config_ =
      resources_.has_slow_path()
          ? std::nullopt
          : std::optional(settings::read_shared_front_config(resources_.config_file()));
  const std::vector<Input> inputs_ = find_inputs();
  std::vector<pollfd> watched_;
  net::Receiver receiver_;
  net::SendCrew clients_{resources_.client_sockets(feed::kQueues.front()), resources_.threads()};
  front::Front front_{{resources_.keyring(), resources_.cache(), shared_.fast, resources_.order(),
                       shared_.port, clients_, shared_.limits, resources_.has_slow_path(),
                       resources_.client_sockets(feed::kQueues.front()).size()}};
  std::unique_ptr<FeedLink> link_;
  Instant dial_at_ = kLongAgo;
  std::string trouble_ = "it is starting";
  Mailbox mailbox_;
  std::optional<Pages> pages_;
};

}  // namespace

void run_front_loop() {
  signal(SIGPIPE, SIG_IGN);
  FrontDaemon().run();
}

}  // namespace tessera::daemon
