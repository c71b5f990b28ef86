// Times an ordinary node's announcements beside the relays'. Both come after validation.
//
// It only listens: it offers the node nothing and asks for nothing, so it does not change what it
// measures. A tip counts if the relays announce it while the node is connected, or after the node
// has. Everything happens on the thread of `io`.
#pragma once

#include <boost/circular_buffer.hpp>

#include "bridge/connections.h"
#include "bridge/message_stream.h"

namespace tessera::bridge {

class ComparePeer {
 public:
  // The lead is negative if the node was first.
  using OnLead = std::function<void(const ledger::Hash& block, Duration lead)>;

  ComparePeer(boost::asio::io_context& io, const monitor::HostPort& address, Magic magic,
              uint64_t nonce, OnLead on_lead);
  ~ComparePeer();

  void on_relays_tip(const ledger::Hash& block, Instant when);
  // About once a second.
  void advance(Instant now);

 private:
  // Of each side: two hours of blocks.
  using Heard = boost::circular_buffer<std::pair<ledger::Hash, Instant>>;
  static constexpr size_t kKept = 256;

  void adopt(Socket socket);
  void hang_up(const std::string& reason);
  void on_message(std::string_view command, ByteView payload);
  void note(Heard& side, const ledger::Hash& block, Instant when);

  const Magic magic_;
  const uint64_t nonce_;
  const OnLead on_lead_;
  Dialler dialler_;
  std::shared_ptr<MessageStream> link_;
  bool ready_ = false;
  Instant heard_;
  Instant pinged_;
  Heard from_relays_{kKept};
  Heard from_node_{kKept};
};

}  // namespace tessera::bridge
