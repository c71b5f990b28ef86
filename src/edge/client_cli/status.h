// `tessera-client status`, and the socket on which a running client answers it.
#pragma once

#include <nlohmann/json.hpp>

#include "monitor/http.h"
#include "runner/runner.h"

namespace tessera::client_cli {

// Answers in the state directory, which the runner has locked. Without one it does nothing. If it
// cannot listen it logs why, and the client goes on.
class StatusSocket {
 public:
  // It is to call `give` with the report, at any time and from any thread.
  using Reporter =
      std::function<void(const std::function<void(const nlohmann::ordered_json&)>& give)>;

  StatusSocket(const std::filesystem::path& state, Reporter reporter);
  ~StatusSocket();

 private:
  std::filesystem::path path_;
  std::optional<monitor::Server> server_;
};

void answer_with_status(const StatusSocket::Reporter& reporter, const monitor::Reply& reply);

// How a client reaches the relays if they do not answer. The most useful come first.
struct Detours {
  std::vector<wire::Endpoint> neighbours;
  std::vector<wire::HostPort> servers;
  bool by_proxy = false;
  std::vector<wire::Endpoint> locals;  // its public addresses, with no ports
};
// Those of the client that runs in this directory. Nothing if none answers there.
std::optional<Detours> running_clients_detours(const std::filesystem::path& state);

// Both print, and return the exit code.
int show_running_client(const std::filesystem::path& state, bool json);
// Runs a client until it has heard from every relay, or for a few seconds.
int show_new_client(runner::Options options, bool json);

}  // namespace tessera::client_cli
