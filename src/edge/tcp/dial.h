// One attempt to connect to a server. A name server or a proxy may take seconds, so it has a thread
// of its own, which nobody ever waits for. One that is dropped stops knocking within a moment.
#pragma once

#include "tcp/connection.h"
#include "tcp/options.h"

namespace tessera::tcp {

class Dial {
 public:
  struct Outcome {
    Descriptor socket;
    wire::Endpoint local{};
    std::string failure;  // empty if it is connected
  };

  // Without a proxy, each pair of one of the server's addresses and one of `from` in that family
  // begins a moment after the last, and the first to connect is taken. `turn` says which is first.
  Dial(const wire::HostPort& server, const std::optional<Proxy>& proxy,
       const std::vector<wire::Endpoint>& from, size_t turn = 0);

  // The wait ends when there is an outcome.
  void watch(Polled& polled) const;
  std::optional<Outcome> take_outcome();

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
  std::shared_ptr<const void> wanted_ = std::make_shared<bool>();
};

}  // namespace tessera::tcp
