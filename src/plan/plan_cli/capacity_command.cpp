// The floors that port speeds set, whatever the software does. Latency and loss come on top.
#include <fmt/format.h>

#include <cmath>

#include "plan_cli/commands.h"
#include "transfer/coding/packer.h"
#include "wire/messages.h"

namespace tessera::plan {
namespace {

// Version and type, then the headers of the reply and of its one chunk.
constexpr double kDatagramHeaderBytes = 2 + wire::kDataHeaderBytes + wire::kChunkHeaderBytes;
constexpr double kFramingBytesV4 = transfer::kFramingBytes;
constexpr double kFramingBytesV6 = kFramingBytesV4 + 20;
constexpr double kBitsPerMbit = 1e6;

// What one block takes. Rates are in Mbit/s and amounts in Mbit.
struct Load {
  explicit Load(const CapacityCommand& command)
      : framing_bytes(std::lerp(kFramingBytesV4, kFramingBytesV6, command.ipv6_percent / 100)),
        whole(on_the_wire(command.block_bytes)),
        each(on_the_wire(command.block_bytes * (1 - command.known_tx_percent / 100))),
        all(each * command.clients),
        neighbours(std::floor(command.clients * command.serving_percent / 100) *
                   command.serve_mbit) {}

  double on_the_wire(double bytes) const {
    const double datagrams = std::ceil(bytes / wire::kPieceBytes);
    return 8 * (bytes + datagrams * (kDatagramHeaderBytes + framing_bytes)) / kBitsPerMbit;
  }
  // However fast the neighbours are, the relays send one copy.
  double from_relays(double seconds) const {
    return std::max(std::min(each, all), all - neighbours * seconds);
  }
  double seconds_with(double ports) const {
    return std::max(std::min(each, all) / ports, all / (ports + neighbours));
  }
  // A crowd that takes each block once, whole, cannot be told from honest nodes that have no
  // transactions. So no order of service meets the deadline unless it meets it for them too.
  uint64_t largest_crowd(double ports, double seconds) const {
    if (seconds_with(ports) > seconds) return 0;
    constexpr double kMost = 1e18;
    return static_cast<uint64_t>(
        std::clamp(((ports + neighbours) * seconds - all) / whole, 0.0, kMost));
  }

  double framing_bytes;
  double whole;
  double each;
  double all;
  double neighbours;
};

}  // namespace

Output CapacityCommand::run() const {
  const Load load(*this);
  const double ports_needed = load.from_relays(deadline_s) / deadline_s;
  const double fewest_relays = std::max(1.0, std::ceil(ports_needed / port_mbit));
  const double ports = relays * port_mbit;
  const double mean_mbit = load.seconds_with(ports) * port_mbit / interval_s;
  const uint64_t crowd = load.largest_crowd(ports, deadline_s);

  Output output{{{"gbit_per_block", load.all / 1000},
                 {"framing_bytes", load.framing_bytes},
                 {"neighbour_gbit", load.neighbours / 1000},
                 {"client_downlink_mbit", load.each / deadline_s},
                 {"mean_mbit_per_relay", mean_mbit},
                 {"fewest_relays", static_cast<uint64_t>(fewest_relays)},
                 {"largest_crowd", crowd},
                 {"by_relays_up", Json::array()}}};
  Table table{{"Relays up", "Time to all", fmt::format("Port for {:g} s", deadline_s), "Deadline",
               "Largest crowd"}};
  for (uint32_t up = relays; up > 0; --up) {
    const double seconds = load.seconds_with(up * port_mbit);
    const uint64_t its_crowd = load.largest_crowd(up * port_mbit, deadline_s);
    output.json["by_relays_up"].push_back({{"relays", up},
                                           {"time_to_all_s", seconds},
                                           {"port_mbit_needed", ports_needed / up},
                                           {"meets_deadline", seconds <= deadline_s},
                                           {"largest_crowd", its_crowd}});
    table.push_back({std::to_string(up), fmt::format("{:.2f} s", seconds),
                     fmt::format("{:.0f} Mbit/s", std::ceil(ports_needed / up)),
                     seconds <= deadline_s ? "met" : "missed", std::to_string(its_crowd)});
  }
  output.text = fmt::format(
      "{} clients that each lack {:g}% of a {}-byte block: {:.1f} Gbit, with {:g} bytes of "
      "framing\n"
      "on each datagram. Serving neighbours add {:g} Gbit/s to the ports.\n\n{}\n"
      "With ports of {:g} Mbit/s, at least {:.0f} relays must be up.\n"
      "A crowd of over {} further clients, each taking every block whole, makes someone late\n"
      "whatever the order of service: a relay cannot tell them from honest nodes.\n"
      "A client needs {:.2f} Mbit/s. A relay sends {:.0f} Mbit/s on average, at a block every {:g} "
      "s.\n"
      "These are floors: round trips, loss, polls and sketches come on top.\n",
      clients, 100 - known_tx_percent, block_bytes, load.all / 1000, load.framing_bytes,
      load.neighbours / 1000, render(table), port_mbit, fewest_relays, crowd,
      load.each / deadline_s, mean_mbit, interval_s);
  return output;
}

}  // namespace tessera::plan
