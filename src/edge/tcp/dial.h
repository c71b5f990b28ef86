// One attempt to connect to a server. A name server or a proxy may take seconds, so it has a thread
// of its own, which nobody ever waits for.
#pragma once

#include "tcp/connection.h"
#include "tcp/options.h"

namespace tessera::tcp {

class Dial {
 public:
  struct Outcome {
    Descriptor socket;
    std::string failure;  // empty if it is connected
  };

  // Without a proxy, it uses only addresses of the server for whose family `from` has one, and
  // connects from the first such.
  Dial(const wire::HostPort& server, const std::optional<Proxy>& proxy,
       const std::vector<wire::Endpoint>& from);

  // The wait ends when there is an outcome.
  void watch(Polled& polled) const;
  std::optional<Outcome> take_outcome();

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace tessera::tcp
