// A serving client's TCP port. Its datagrams are the serving port's, under the same rate and
// budget.
//
// 1. Any network may use free places. When there is none, a newcomer takes the oldest of a network
//    that has two more than its own, or is refused.
// 2. All connections' bulk shares kMostBulkBytes. Beyond that, the one that would need longest to
//    read its own loses it.
// 3. Connections are read by turns, and little at a time, so that a flood here delays the client's
//    own work by a moment at most.
#pragma once

#include "neighbours/places.h"
#include "tcp/connection.h"

namespace tessera::tcp {

class Port {
 public:
  // At 45 MB a day to keep each one fresh, these use most of the default budget.
  static constexpr size_t kPlaces = 512;
  // Over 2 s of the default rate, which is what the slow starts of a herd may leave waiting.
  static constexpr size_t kMostBulkBytes = size_t{64} << 20;

  // `local` is the serving port's wire::Path::local. Throws InputError if it cannot listen.
  Port(const wire::Endpoint& address, uint16_t local, size_t places = kPlaces);

  wire::Endpoint address() const;
  size_t connections() const { return clients_.size(); }

  void watch(Polled& polled, Instant now);
  void receive(const Polled& polled, Instant now, const Take& take);
  void send_train(const wire::Path& path, ByteView train, size_t stride);
  // Call it at least once a second.
  void flush(Instant now);

 private:
  struct Client {
    wire::Channel channel;  // for its path
    std::unique_ptr<Connection> connection;
  };

  void accept_waiting(Instant now);
  void remove_failed();

  Descriptor socket_;
  uint16_t local_;
  neighbours::Places<Client> clients_;
  size_t watched_at_ = SIZE_MAX;
  size_t turn_ = 0;
  Instant accepts_at_ = kLongAgo;
};

}  // namespace tessera::tcp
