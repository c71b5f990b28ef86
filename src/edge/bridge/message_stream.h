// One TCP connection to a node, as a stream of messages. Everything happens on the socket's thread.
#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "bridge/ports.h"

namespace tessera::bridge {

class MessageStream : public NodePort, public std::enable_shared_from_this<MessageStream> {
 public:
  // None is called from inside a member of the link, or after close().
  struct Handlers {
    std::function<void(std::string_view command, Bytes payload)> on_message;
    std::function<void()> on_sent;
    std::function<void(const std::string& reason)> on_failure;
  };
  // A node that lets more than so many of the largest messages pile up is not reading.
  static constexpr size_t kMaxBacklogMessages = 4;

  // Without `magic`, the node must speak first, and sets it.
  MessageStream(boost::asio::ip::tcp::socket socket, std::optional<Magic> magic,
                size_t max_message_bytes);

  void start(Handlers handlers);
  void close();

  // Throws Hangup at kMaxBacklogMessages.
  void send(std::string_view command, ByteView payload) override;
  void prepare(const ledger::BlockPtr& block) override;
  size_t backlog() const override { return waiting_.size() + writing_.size(); }

 private:
  template <class Next>
  auto then(Next next);
  void read_frame();
  void read_payload();
  void deliver();
  void write();
  void written();

  boost::asio::ip::tcp::socket socket_;
  std::optional<Magic> magic_;
  const size_t max_message_bytes_;
  Handlers handlers_;
  Frame frame_;
  Bytes payload_;
  ledger::BlockPtr prepared_;
  Frame prepared_frame_;  // Its checksum takes longer than the node's question.
  Bytes waiting_;
  Bytes writing_;
};

}  // namespace tessera::bridge
