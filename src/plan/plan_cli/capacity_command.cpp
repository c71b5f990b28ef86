// The floors that port speeds set, whatever the software does. Latency and loss come on top.
#include <fmt/format.h>

#include <cmath>

#include "plan_cli/commands.h"
#include "wire/messages.h"

namespace tessera::plan {
namespace {

// Version and type, then the headers of the reply and of its one chunk.
constexpr double kDatagramHeaderBytes = 2 + wire::kDataHeaderBytes + wire::kChunkHeaderBytes;
// UDP, IPv4, and Ethernet with its preamble and gap. IPv6 adds 1.6% to a full datagram.
constexpr double kFramingBytes = 8 + 20 + 38;
constexpr double kBitsPerMbit = 1e6;

double mbit_on_the_wire(double bytes) {
  const double datagrams = std::ceil(bytes / wire::kPieceBytes);
  return 8 * (bytes + datagrams * (kDatagramHeaderBytes + kFramingBytes)) / kBitsPerMbit;
}

}  // namespace

Output CapacityCommand::run() const {
  const double client_mbit = mbit_on_the_wire(block_bytes * (1 - known_tx_percent / 100));
  const double block_mbit = client_mbit * clients;
  const double fewest_relays = std::max(1.0, std::ceil(block_mbit / deadline_s / port_mbit));
  const double mean_mbit = block_mbit / interval_s / relays;

  Output output{{{"gbit_per_block", block_mbit / 1000},
                 {"client_downlink_mbit", client_mbit / deadline_s},
                 {"mean_mbit_per_relay", mean_mbit},
                 {"fewest_relays", static_cast<uint64_t>(fewest_relays)},
                 {"by_relays_up", Json::array()}}};
  Table table{{"Relays up", "Time to all", fmt::format("Port for {:g} s", deadline_s), "Deadline"}};
  for (uint32_t up = relays; up > 0; --up) {
    const double seconds = block_mbit / up / port_mbit;
    const double needed_mbit = block_mbit / up / deadline_s;
    output.json["by_relays_up"].push_back({{"relays", up},
                                           {"time_to_all_s", seconds},
                                           {"port_mbit_needed", needed_mbit},
                                           {"meets_deadline", seconds <= deadline_s}});
    table.push_back({std::to_string(up), fmt::format("{:.2f} s", seconds),
                     fmt::format("{:.0f} Mbit/s", std::ceil(needed_mbit)),
                     seconds <= deadline_s ? "met" : "missed"});
  }
  output.text = fmt::format(
      "{} clients that each lack {:g}% of a {}-byte block: {:.1f} Gbit with framing.\n\n{}\n"
      "With ports of {:g} Mbit/s, at least {:.0f} relays must be up.\n"
      "A client needs {:.2f} Mbit/s. A relay sends {:.0f} Mbit/s on average, at a block every {:g} "
      "s.\n"
      "These are floors: round trips, loss, polls and sketches come on top.\n",
      clients, 100 - known_tx_percent, block_bytes, block_mbit / 1000, render(table), port_mbit,
      fewest_relays, client_mbit / deadline_s, mean_mbit, interval_s);
  return output;
}

}  // namespace tessera::plan
