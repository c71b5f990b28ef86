// A ZeroMQ PUB socket whose messages have Bitcoin Core's three parts: the topic, the body, and a
// 32-bit count for each topic. It never waits: a subscriber that falls behind misses messages.
// The library drops the newest then, so a burst is thinned here: beyond its first 48 messages, 15
// go each second, and a topic's newest takes the place of the one that waits. The count shows that.
// Subscribers may take a quarter of the process's descriptors, and name 256 topics in all.
//
// The library deals with subscribers only inside calls on the socket, and queues what they say
// meanwhile. So the socket has a thread, which also keeps that work off the caller's.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <set>
#include <thread>
#include <zmq.hpp>

#include "base/bytes.h"
#include "base/time.h"
#include "notify/subscriber_limit.h"

namespace tessera::notify {

class Publisher {
 public:
  // `address` is such as tcp://127.0.0.1:28332. Throws InputError if it cannot listen.
  explicit Publisher(const std::string& address);
  ~Publisher();

  // Holds messages back until an earlier run's subscribers have had time to connect again.
  void await_subscribers();
  // With an `owner` that keeps it as it is, the body is not copied.
  void publish(const std::string& topic, ByteView body,
               const std::shared_ptr<const void>& owner = nullptr);

 private:
  using Message = std::array<zmq::message_t, 3>;

  void serve();
  bool take_messages();
  Instant next_turn() const;
  void send_due();
  void on_subscription(zmq::message_t& message);

  zmq::context_t context_;
  zmq::socket_t to_thread_{context_, zmq::socket_type::pair};
  std::map<std::string, uint32_t> counts_;
  std::atomic<Instant> opens_ = monotonic_now();
  // Used by the thread alone.
  zmq::socket_t from_caller_{context_, zmq::socket_type::pair};
  zmq::socket_t socket_{context_, zmq::socket_type::xpub};
  SubscriberLimit limit_;
  std::set<std::string> topics_;  // that any subscriber has named
  std::list<Message> waiting_;
  Instant paid_until_ = kLongAgo;  // Each message that is sent adds its gap.
  std::jthread thread_;
};

}  // namespace tessera::notify
