// A ZeroMQ PUB socket whose messages have Bitcoin Core's three parts: the topic, the body, and a
// 32-bit count for each topic. It never waits: a subscriber that falls behind misses messages.
// Subscribers may take a quarter of the process's descriptors.
#pragma once

#include <map>
#include <zmq.hpp>

#include "base/bytes.h"
#include "notify/subscriber_limit.h"

namespace tessera::notify {

class Publisher {
 public:
  // `address` is such as tcp://127.0.0.1:28332. Throws InputError if it cannot listen.
  explicit Publisher(const std::string& address);

  void publish(const std::string& topic, ByteView body);

 private:
  zmq::context_t context_;
  zmq::socket_t socket_{context_, zmq::socket_type::pub};
  SubscriberLimit limit_;
  std::map<std::string, uint32_t> counts_;
};

}  // namespace tessera::notify
