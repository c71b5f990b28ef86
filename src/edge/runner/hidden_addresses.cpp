#include "runner/hidden_addresses.h"

#include <fstream>

#include "base/error.h"
#include "base/files.h"
#include "base/log.h"
#include "net/interfaces.h"
#include "net/udp.h"

namespace tessera::runner {
namespace {

// It holds the number of blocks that have left from the address.
constexpr std::string_view kExposedFile = "exposed";
// The first block waits for that file, but a stalled disk must not cost it the race.
constexpr Duration kWaitForDisk = 250ms;

std::filesystem::path directory_of(const Options& options, const wire::Endpoint& local) {
  const std::string text = to_string(local);
  return options.state / "hidden" / text.substr(0, text.rfind(':'));
}

std::unique_ptr<State> open_state(const Options& options, const wire::Endpoint& local) {
  if (options.state.empty()) return nullptr;
  return std::make_unique<State>(directory_of(options, local), *options.roster);
}

// A file that cannot be understood still says that one has.
uint64_t read_blocks_sent(const std::filesystem::path& file) {
  if (!exists(file)) return 0;
  return std::max<uint64_t>(1, std::strtoull(read_text(file).c_str(), nullptr, 10));
}

wire::Endpoint without_port(wire::Endpoint address) {
  address.port = 0;
  return address;
}

bool has_host(std::span<const wire::Endpoint> addresses, const wire::Endpoint& address) {
  return std::ranges::count(addresses, host_of(address), wire::host_of) > 0;
}

std::vector<wire::Endpoint> all_hidden(const Options& options) {
  std::vector<wire::Endpoint> all = options.hidden_bind;
  all.insert(all.end(), options.hidden_by_another.begin(), options.hidden_by_another.end());
  return all;
}

}  // namespace

// Connecting a UDP socket sends nothing.
std::optional<wire::Endpoint> source_toward(const wire::Endpoint& remote) {
  const Descriptor socket(
      ::socket(is_ipv4(remote) ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const auto address = net::SocketAddress::of(remote);
  if (connect(socket.get(), &address.any, address.size()) != 0) return std::nullopt;
  return without_port(net::local_address(socket.get()));
}

std::vector<wire::Endpoint> relays_addresses(const wire::Roster& roster) {
  std::vector<wire::Endpoint> all;
  for (const wire::RosterRelay& relay : roster.relays)
    all.insert(all.end(), relay.addresses.begin(), relay.addresses.end());
  return all;
}

std::vector<wire::Endpoint> public_addresses(const Options& options) {
  const std::vector<wire::Endpoint> hidden = all_hidden(options);
  if (hidden.empty() || !options.bind.empty()) return options.bind;
  const net::HiddenLines lines({}, hidden);
  std::vector<wire::Endpoint> sources;
  for (const wire::Endpoint& remote : relays_addresses(*options.roster)) {
    const std::optional<wire::Endpoint> source = source_toward(remote);
    if (source && !has_host(sources, *source) && !lines.shows(*source)) sources.push_back(*source);
  }
  // The line of one that is not there yet may be any.
  if (sources.empty() || !std::ranges::all_of(hidden, net::is_own_address)) {
    throw InputError(
        "this host reaches no relay by a line that is known not to be hidden; name the public one "
        "with --bind");
  }
  return sources;
}

std::shared_ptr<const net::HiddenLines> hidden_lines(const Options& options) {
  const std::vector<wire::Endpoint> hidden = all_hidden(options);
  if (hidden.empty()) return nullptr;
  if (options.serve) throw InputError("a client that serves has no use for a hidden address");
  const std::vector<wire::Endpoint> shown = public_addresses(options);
  std::vector<wire::Endpoint> all = shown;
  for (const wire::Endpoint& address : hidden) {
    if (has_host(all, address)) {
      throw InputError("{} is given twice; a hidden address must be used for nothing else",
                       to_string(address));
    }
    all.push_back(address);
  }
  if (const auto any = std::ranges::find_if(all, wire::is_wildcard); any != all.end()) {
    throw InputError("{} stands for every address, so none would be hidden; name one address",
                     to_string(*any));
  }
  auto lines = std::make_shared<const net::HiddenLines>(shown, hidden);
  lines->check(relays_addresses(*options.roster));
  return lines;
}

HiddenState::HiddenState(const Options& options, const wire::Endpoint& local,
                         Worker::Task on_failure)
    : local_(local),
      state_(open_state(options, local)),
      exposed_file_(directory_of(options, local) / kExposedFile),
      blocks_sent_(state_ ? read_blocks_sent(exposed_file_) : 0),
      roster_(state_ ? state_->roster() : options.roster),
      assembler_(nullptr, options.roster->chain.witness_time),
      writer_(state_.get(), {.on_state_error = options.on_state_error}, nobody_,
              Runner::Delivery::at_once, std::move(on_failure)) {}

client::HiddenAddress HiddenState::address() {
  return {.local = local_,
          .assembler = &assembler_,
          .keeper = &writer_,
          .roster = roster_,
          .headers = state_ ? state_->headers() : nullptr,
          .memory = state_ ? state_->memory() : client::Memory{},
          .exposed = blocks_sent_ > 0};
}

void HiddenState::on_exposed() {
  ++blocks_sent_;
  if (!state_) return;
  const auto record = [file = exposed_file_, text = fmt::format("{}\n", blocks_sent_)] {
    try {
      std::ofstream(file, std::ios::app).close();  // This outlasts a kill during the sync.
      write_file(file, bytes_of_text(text), 0600);
    } catch (const std::exception& error) {
      log_line("warning: a restart will forget that the address is exposed: {}", error.what());
    }
  };
  recorder_.post_and_wait(record, blocks_sent_ == 1 ? kWaitForDisk : 0s);
}

void HiddenState::keep_house() {
  if (state_) writer_.remember(writer_.client->memory());
}

void HiddenState::Writer::on_root(const ledger::Entry& /*root*/, const ledger::Entry& tip) {
  replace_headers({client->headers(), tip});
}

}  // namespace tessera::runner
