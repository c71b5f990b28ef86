// `--api`: the ordered stream, the blocks and the status over HTTP. It has a thread of its own, to
// which the client only posts, so no reader can delay the client.
#pragma once

#include "client_cli/event_lines.h"
#include "client_cli/status.h"

namespace tessera::client_cli {

class Api {
 public:
  struct Options {
    wire::Endpoint address;
    MoreLines more;
    std::filesystem::path blocks;  // may be empty
    uint32_t witness_time = 0;
    StatusSocket::Reporter report;
  };

  // Listens, or throws InputError. Make it before the runner runs, and keep it until that has
  // ended.
  Api(runner::Runner& runner, Options options);
  ~Api();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera::client_cli
