// Carries one end of a feed over a stream socket, without ever blocking.
#pragma once

#include <poll.h>

#include "base/files.h"
#include "feed/cipher.h"

namespace tessera::daemon {

class FeedLink {
 public:
  // Between machines, a link that brings nothing for so long is given up.
  static constexpr Duration kPatience = 2 * feed::kLeaseLife;
  static constexpr Duration kDialGap = 100ms;

  // On one machine a front makes a pair of sockets, and passes one through the supervisor's `door`.
  // Nobody else can reach that, so it needs no cipher. The second gives null if none waits.
  static std::unique_ptr<FeedLink> knock(int door, Instant now);
  static std::unique_ptr<FeedLink> answer(int door, Instant now);
  // The same between machines. listen() throws InputError.
  static Descriptor listen(const wire::Endpoint& address);
  static std::unique_ptr<FeedLink> dial(const wire::Endpoint& address, const wire::Seed& secret,
                                        Instant now);
  static std::unique_ptr<FeedLink> accept(int listener, const std::vector<wire::Seed>& secrets,
                                          Instant now);

  FeedLink(Descriptor socket, std::optional<feed::Cipher> cipher, Instant now);
  ~FeedLink() { line->closed = true; }

  pollfd watch() const;
  // Each moves a bounded amount, and closes the line if the connection has ended.
  void read(Instant now);
  void write(Instant now);
  void close(std::string_view why);

  bool is_local() const { return !cipher_; }
  std::optional<wire::Seed> proven_secret() const {
    return cipher_ ? cipher_->proven() : std::nullopt;
  }

  const feed::LinePtr line = std::make_shared<feed::Line>();
  // Of an accepted one.
  wire::Endpoint local{};
  wire::Endpoint remote{};
  std::string trouble;  // Empty if the logic has closed the line.

 private:
  void on_failure();

  Descriptor socket_;
  std::optional<feed::Cipher> cipher_;
  feed::Line sealed_;
  Instant heard_;
};

}  // namespace tessera::daemon
