#include "notify/publisher.h"

#include <unistd.h>

#include "base/error.h"

namespace tessera::notify {
namespace {

// For each subscriber. One that takes every topic and reads none holds 43 blocks.
constexpr int kMostWaitingMessages = 128;
constexpr long kMostSubscribers = 2048;
// A subscriber sends nothing but the names of topics.
constexpr int64_t kMostReceivedBytes = 1024;

}  // namespace

Publisher::Publisher(const std::string& address)
    : limit_(context_, socket_, std::min(kMostSubscribers, sysconf(_SC_OPEN_MAX) / 4)) {
  socket_.set(zmq::sockopt::sndhwm, kMostWaitingMessages);
  socket_.set(zmq::sockopt::maxmsgsize, kMostReceivedBytes);
  socket_.set(zmq::sockopt::linger, 0);
  socket_.set(zmq::sockopt::tcp_keepalive, 1);
  socket_.set(zmq::sockopt::ipv6, address.starts_with("tcp://["));
  try {
    socket_.bind(address);
  } catch (const zmq::error_t& error) {
    throw InputError("--zmq: cannot listen on {}: {}", address, error.what());
  }
}

void Publisher::publish(const std::string& topic, ByteView body) {
  const uint32_t count = counts_[topic]++;
  // A reload's signal can interrupt even a send that does not wait.
  const auto send = [&](ByteView part, int flags) {
    TEMP_FAILURE_RETRY(zmq_send(socket_.handle(), part.data(), part.size(), flags));
  };
  send(bytes_of_text(topic), ZMQ_SNDMORE);
  send(body, ZMQ_SNDMORE);
  send(bytes_of(count), 0);
}

}  // namespace tessera::notify
