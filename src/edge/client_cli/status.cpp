#include "client_cli/status.h"

#include <boost/beast/core/error.hpp>
#include <future>
#include <iostream>

#include "base/error.h"
#include "base/log.h"
#include "client_cli/status_report.h"

namespace tessera::client_cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kSocketName = "status.sock";
constexpr int kExitNotFresh = 1;
constexpr int kExitNotRunning = 3;
// A tip is overdue after 4.5 s, and a reason takes one more to settle.
constexpr Duration kLongestTrial = 7s;

int show(const Json& report, bool json) {
  std::cout << (json ? report.dump(2) + "\n" : as_text(report)) << std::flush;
  return report.at("state") == to_string(client::Status::fresh) ? 0 : kExitNotFresh;
}

bool all_is_well(const runner::Snapshot& snapshot) {
  return snapshot.status == client::Status::fresh &&
         std::ranges::all_of(snapshot.relays, [&](const client::RelayView& relay) {
           return relay.trouble == client::Reason::none && relay.held_work <= snapshot.work;
         });
}

}  // namespace

void answer_with_status(const StatusSocket::Reporter& reporter, const monitor::Reply& reply) {
  reporter([reply](const Json& report) {
    reply({200, report.dump(-1, ' ', false, Json::error_handler_t::replace), "application/json"});
  });
}

StatusSocket::StatusSocket(const std::filesystem::path& state, Reporter reporter)
    : path_(state / kSocketName) {
  if (state.empty()) return;
  try {
    server_.emplace(path_, [reporter = std::move(reporter)](const monitor::Request& /*request*/,
                                                            const monitor::Reply& reply) {
      answer_with_status(reporter, reply);
    });
  } catch (const std::runtime_error& error) {
    log_line("tessera-client: {}; `status` cannot ask this client", error.what());
  }
}

StatusSocket::~StatusSocket() {
  std::error_code ignored;  // The next start replaces it.
  if (server_) remove(path_, ignored);
}

std::optional<Detours> running_clients_detours(const std::filesystem::path& state) {
  Json report;
  try {
    const monitor::Response answer = monitor::ask(state / kSocketName, {.target = "/status"});
    report = Json::parse(answer.body);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
  std::vector<Json> ranked = report.at("neighbours");
  std::ranges::stable_sort(ranked, std::greater{}, [](const Json& each) {
    return std::pair(each.at("guide") == true, each.at("answers") == true);
  });
  Detours detours{.by_proxy = report.contains("proxy")};
  for (const Json& each : ranked) {
    if (each.at("lied") == true) continue;
    const std::string text = each.at("address");
    if (const auto address = wire::parse_endpoint(text)) detours.neighbours.push_back(*address);
    if (const auto server = wire::HostPort::parse_url(text)) detours.servers.push_back(*server);
  }
  for (const Json& relay : report.at("relays")) {
    for (const Json& path : relay.at("paths")) {
      auto local = wire::parse_endpoint(path.at("local").get<std::string>());
      if (local) local->port = 0;
      if (local && std::ranges::count(detours.locals, *local) == 0)
        detours.locals.push_back(*local);
    }
  }
  if (std::ranges::all_of(detours.locals, wire::is_wildcard)) detours.locals.clear();
  return detours;
}

int show_running_client(const std::filesystem::path& state, bool json) {
  monitor::Response answer;
  try {
    answer = monitor::ask(state / kSocketName, {.target = "/status"});
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::permission_denied) {
      throw InputError("{}; run this as the client's user", error.what());
    }
    if (error.code() == std::error_code(make_error_code(boost::beast::error::timeout))) {
      log_line("the client in {} runs, but does not answer", state.string());
      return kExitNotFresh;
    }
    log_line("no `follow` or `bridge` answers in {} ({})", state.string(), error.what());
    return kExitNotRunning;
  }
  return show(Json::parse(answer.body), json);
}

int show_new_client(runner::Options options, bool json) {
  client::Listener nobody;
  runner::Runner runner(std::move(options), nobody);
  auto running = std::async(std::launch::async, [&] { runner.run(); });
  const Instant deadline = monotonic_now() + kLongestTrial;
  while (running.wait_for(50ms) == std::future_status::timeout) {
    if (monotonic_now() >= deadline || all_is_well(runner.snapshot())) runner.stop();
  }
  running.get();
  return show(status_report(runner.snapshot()), json);
}

}  // namespace tessera::client_cli
