#include "notify/publisher.h"

#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <zmq_addon.hpp>

#include "base/error.h"

// The library accepts by this call, and aborts at most errors, so it gets only a harmless one. The
// kernel may have closed the socket, as `ss -K` asks.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int accept4(int socket, sockaddr* peer, socklen_t* size, int flags) {
  static const auto real = reinterpret_cast<decltype(&accept4)>(dlsym(RTLD_NEXT, "accept4"));
  // A static program has no other.
  const int accepted = real != nullptr
                           ? real(socket, peer, size, flags)
                           : static_cast<int>(syscall(SYS_accept4, socket, peer, size, flags));
  if (accepted >= 0 || errno == EAGAIN) return accepted;
  listen(socket, SOMAXCONN);
  errno = ECONNABORTED;
  return accepted;
}

namespace tessera::notify {
namespace {

// For each subscriber. One that takes every topic and reads none holds 43 blocks.
constexpr int kMostWaitingMessages = 128;
// The library learns only after each 64 that messages have left, so fewer than 65 may go at once.
constexpr int kBurstMessages = 48;
// The three of a burst's last block wait for 0.2 s at most.
constexpr Duration kMessageGap = 66ms;
constexpr long kMostSubscribers = 2048;
// A subscriber sends nothing but the names of topics.
constexpr int64_t kMostReceivedBytes = 1024;
// The library keeps some 30 bytes for each byte of a topic. Ours and Bitcoin Core's do not count.
constexpr size_t kMostTopics = 256;
constexpr std::array<std::string_view, 6> kUsualTopics{"hashblock", "tipheader", "rawblock",
                                                       "hashtx",    "rawtx",     "sequence"};
// The library's subscribers connect again every 100 to 200 ms.
constexpr Duration kTimeToReturn = 400ms;
constexpr const char* kThreadAddress = "inproc://messages";

}  // namespace

Publisher::Publisher(const std::string& address)
    : limit_(context_, socket_, std::min(kMostSubscribers, sysconf(_SC_OPEN_MAX) / 4)) {
  socket_.set(zmq::sockopt::sndhwm, kMostWaitingMessages);
  // What waits here or in the kernel is still taken in after a hang-up.
  socket_.set(zmq::sockopt::rcvhwm, 1);
  socket_.set(zmq::sockopt::rcvbuf, int{kMostReceivedBytes});
  socket_.set(zmq::sockopt::maxmsgsize, kMostReceivedBytes);
  socket_.set(zmq::sockopt::linger, 0);
  socket_.set(zmq::sockopt::tcp_keepalive, 1);
  socket_.set(zmq::sockopt::ipv6, address.starts_with("tcp://["));
  try {
    socket_.bind(address);
  } catch (const zmq::error_t& error) {
    throw InputError("--zmq: cannot listen on {}: {}", address, error.what());
  }
  to_thread_.set(zmq::sockopt::sndhwm, 0);
  to_thread_.set(zmq::sockopt::linger, 0);
  from_caller_.bind(kThreadAddress);
  to_thread_.connect(kThreadAddress);
  thread_ = std::jthread([this] { serve(); });
}

// An empty message of one part ends the thread.
Publisher::~Publisher() { TEMP_FAILURE_RETRY(zmq_send(to_thread_.handle(), nullptr, 0, 0)); }

void Publisher::await_subscribers() { opens_ = monotonic_now() + kTimeToReturn; }

void Publisher::serve() {
  sigset_t all;  // So no call is interrupted.
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  std::array<zmq::pollitem_t, 2> items{
      {{from_caller_.handle(), 0, ZMQ_POLLIN, 0}, {socket_.handle(), 0, ZMQ_POLLIN, 0}}};
  while (true) {
    const auto time_until = [](Instant end) {
      return std::max(0ms, std::chrono::ceil<std::chrono::milliseconds>(end - monotonic_now()));
    };
    if (const auto closed_for = time_until(opens_); closed_for > 0ms) {
      zmq::poll(&items[1], 1, closed_for);
    } else {
      zmq::poll(items, waiting_.empty() ? -1ms : time_until(next_turn()));
    }
    if (opens_.load() <= monotonic_now() && !take_messages()) return;
    zmq::message_t message;
    // Each poll takes in more from every subscriber, so what has come must be judged before the
    // next.
    for (long left = kMostSubscribers; left > 0 && socket_.recv(message, zmq::recv_flags::dontwait);
         --left) {
      on_subscription(message);
    }
  }
}

// False at the end.
bool Publisher::take_messages() {
  send_due();
  for (Message message; from_caller_.recv(message[0], zmq::recv_flags::dontwait); message = {}) {
    if (message[0].empty()) {
      paid_until_ = kLongAgo;
      send_due();
      return false;
    }
    for (zmq::message_t& part : std::span(message).subspan(1))
      std::ignore = from_caller_.recv(part);
    waiting_.remove_if([&](const Message& older) { return older[0] == message[0]; });
    waiting_.push_back(std::move(message));
    send_due();
  }
  return true;
}

Instant Publisher::next_turn() const { return paid_until_ - (kBurstMessages - 1) * kMessageGap; }

void Publisher::send_due() {
  const Instant now = monotonic_now();
  paid_until_ = std::max(paid_until_, now);
  for (; !waiting_.empty() && next_turn() <= now; waiting_.pop_front()) {
    zmq::send_multipart(socket_, waiting_.front());
    paid_until_ += kMessageGap;
  }
}

// The library tells of a topic when its first subscriber comes, and when its last one goes.
void Publisher::on_subscription(zmq::message_t& message) {
  const std::string_view text = message.to_string_view();
  if (text.empty()) return;
  const std::string topic(text.substr(1));
  if (text[0] == 0) topics_.erase(topic);
  if (text[0] != 1 || std::ranges::any_of(kUsualTopics, [&](std::string_view usual) {
        return usual.starts_with(topic);
      })) {
    return;
  }
  if (topics_.size() < kMostTopics) return static_cast<void>(topics_.insert(topic));
  limit_.hang_up(zmq_msg_get(message.handle(), ZMQ_SRCFD));
}

void Publisher::publish(const std::string& topic, ByteView body,
                        const std::shared_ptr<const void>& owner) {
  const uint32_t count = counts_[topic]++;
  // A reload's signal can interrupt even a send that does not wait.
  const auto send = [&](ByteView part, int flags) {
    TEMP_FAILURE_RETRY(zmq_send(to_thread_.handle(), part.data(), part.size(), flags));
  };
  send(bytes_of_text(topic), ZMQ_SNDMORE);
  using Owner = std::shared_ptr<const void>;
  const auto release = [](void* /*body*/, void* kept) { delete static_cast<Owner*>(kept); };
  zmq::message_t message = owner ? zmq::message_t(const_cast<uint8_t*>(body.data()), body.size(),
                                                  release, new Owner(owner))
                                 : zmq::message_t(body.data(), body.size());
  TEMP_FAILURE_RETRY(zmq_msg_send(message.handle(), to_thread_.handle(), ZMQ_SNDMORE));
  send(bytes_of(count), 0);
}

}  // namespace tessera::notify
