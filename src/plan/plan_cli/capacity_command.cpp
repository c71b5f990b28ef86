// The floors that relays' ports set, whatever the software does. Latency and loss come on top.
//
// A port must pass two tests, in bits and in packets alike: one block within the deadline, and
// every block and poll for ever. Serving neighbours count for the first alone. They are volunteers,
// and a port that relied on them for its mean load would fall behind without bound once they left.
// They give each block no more than their daily budgets can give to every block.
// Every figure follows from Load::rate_needed(), so that none contradicts another.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "plan_cli/commands.h"
#include "transfer/coding/packer.h"
#include "wire/messages.h"
#include "wire/roster.h"

namespace tessera::plan {
namespace {

// Version and type, then the headers of the reply and of its one chunk.
constexpr double kDatagramHeaderBytes = 2 + wire::kDataHeaderBytes + wire::kChunkHeaderBytes;
// The envelope, then the nonce, the pass and two flags.
constexpr double kPollReplyBytes = sizeof(wire::Envelope) + wire::kMacBytes + 14;
constexpr double kFramingBytesV4 = transfer::kFramingBytes;
constexpr double kFramingBytesV6 = kFramingBytesV4 + 20;
constexpr double kMbitPerByte = 8 / 1e6;
// A node polls its nearest relay every second, and the others every third.
constexpr double kFarPollsPerSecond = 1.0 / 3;
// Its two subscriptions, whose renewals ride on those polls, bring it three notices of a block.
constexpr double kNoticesPerBlock = 3;
// To a peer and from it, every 150 ms.
constexpr double kHeartbeatsPerSecond = 2 / 0.15;
constexpr uint64_t kLargestCrowd = uint64_t{1} << 50;
// For the expected time. Ports are nine tenths
// useful in a herd. The last client has a home line, and waits for the way in, a request and a
// repair.
constexpr double kSketchPercent = 100 * transfer::kHeadPart;
constexpr double kUsefulPart = 0.9;
constexpr double kHomeLineMbit = 50;
constexpr double kRoundTripsSeconds = 3 * 0.16;
// A mempool lacks no more than this of what is public, and forecasts bring that ahead of the block.
// A recipe with its notices and repair data is then all that is left.
constexpr double kMostForecastPercent = 10;
constexpr double kRecipeBytes = 10'000;
// Lanes begin at different times, and some stripes come twice.
constexpr double kLanesExcess = 1.25;

// What a network asks of the ports, in one unit: Mbit sent, or packets in and out together.
struct Load {
  double total(double crowd) const { return clients * each + crowd * whole; }
  // Of one relay, each second, with or without blocks.
  double upkeep(double up, double crowd) const {
    const double of_a_client = poll * (1 + (up - 1) * kFarPollsPerSecond);
    return (clients + crowd) * of_a_client / up + (up - 1) * heartbeats;
  }
  double mean(double up, double crowd = 0) const {
    return upkeep(up, crowd) + std::max(each, total(crowd) / up) / interval_s;
  }
  // However fast the neighbours are, each relay's port carries one copy.
  double rate_needed(double up, double crowd = 0) const {
    const double helped = std::min(neighbours * deadline_s, affordable);
    const double burst = std::max(each, (total(crowd) - helped) / up);
    return std::max(mean(up, crowd), upkeep(up, crowd) + burst / deadline_s);
  }
  // For one block. Infinite if the upkeep alone fills the port.
  double seconds(double up) const {
    const double room = port - upkeep(up, 0);
    if (room <= 0) return INFINITY;
    return std::max(
        {each / room, total(0) / (up * room + neighbours), (total(0) - affordable) / (up * room)});
  }

  double clients;
  double deadline_s;
  double interval_s;
  double whole;  // A block.
  double each;   // What a client lacks of it.
  double poll;
  // Each second, for a peer. They are too small to count in bits.
  double heartbeats = 0;
  double neighbours;  // All of them, each second.
  double affordable;  // All of them, for each block.
  double port;        // All of one relay's together.
};

class Ports {
 public:
  explicit Ports(const CapacityCommand& command)
      : framing_bytes(std::lerp(kFramingBytesV4, kFramingBytesV6, command.ipv6_percent / 100)) {
    const auto pieces = [](double bytes) { return std::ceil(bytes / wire::kPieceBytes); };
    const auto in_mbit = [&](double bytes) {
      return (bytes + pieces(bytes) * (kDatagramHeaderBytes + framing_bytes)) * kMbitPerByte;
    };
    // A request that queues is answered with word of its wait.
    const auto in_packets = [&](double bytes) {
      return pieces(bytes) + 2 * std::ceil(bytes / wire::kMaxRequestBytes) + kNoticesPerBlock;
    };
    const double whole = command.block_bytes;
    const double lacking = whole * (1 - command.known_tx_percent / 100);
    const double servers = std::floor(command.clients * command.serving_percent / 100);
    const double pace = transfer::even_pace(command.serve_gb_per_day * 1e9);
    if (servers > 0) {
      gb_per_day_needed =
          command.serve_gb_per_day / pace *
          transfer::pace_needed(whole / command.interval_s, command.known_tx_percent / 100,
                                command.clients / servers);
    }
    mbit = {.clients = static_cast<double>(command.clients),
            .deadline_s = command.deadline_s,
            .interval_s = command.interval_s,
            .whole = in_mbit(whole),
            .each = in_mbit(lacking),
            .poll = (kPollReplyBytes + framing_bytes) * kMbitPerByte,
            .neighbours = servers * command.serve_mbit,
            .affordable = servers * pace * command.interval_s * kMbitPerByte,
            .port = command.port_mbit * command.fronts_per_relay};
    packets = mbit;
    packets.whole = in_packets(whole);
    packets.each = in_packets(lacking);
    packets.poll = 2;
    packets.heartbeats = kHeartbeatsPerSecond;
    const double per_mbit = lacking > 0 ? packets.each / mbit.each : packets.whole / mbit.whole;
    packets.neighbours *= per_mbit;
    packets.affordable *= per_mbit;
    packets.port = command.port_packets_per_s.value_or(INFINITY) * command.fronts_per_relay;
  }

  bool suffice(uint32_t up, double crowd = 0) const {
    return mbit.rate_needed(up, crowd) <= mbit.port &&
           packets.rate_needed(up, crowd) <= packets.port;
  }
  bool keep_up(uint32_t up) const {
    return mbit.mean(up) <= mbit.port && packets.mean(up) <= packets.port;
  }
  double seconds(uint32_t up) const { return std::max(mbit.seconds(up), packets.seconds(up)); }

  std::optional<uint32_t> fewest_relays() const {
    for (uint32_t up = 1; up <= wire::kMaxRelays; ++up) {
      if (suffice(up)) return up;
    }
    return std::nullopt;
  }
  // A crowd that takes each block once, whole, cannot be told from honest nodes that have no
  // transactions. So no order of service meets the deadline unless it meets it for them too.
  uint64_t largest_crowd(uint32_t up) const {
    uint64_t crowd = 0;
    for (uint64_t step = kLargestCrowd; step > 0; step /= 2) {
      if (suffice(up, static_cast<double>(crowd + step))) crowd += step;
    }
    return crowd;
  }

  double framing_bytes;
  std::optional<double> gb_per_day_needed;  // by each server, to turn nobody away
  Load mbit{};
  Load packets{};
};

double expected_seconds(CapacityCommand command, uint32_t up) {
  const bool follows = !command.no_forecasts && Ports(command).keep_up(up) &&
                       100 - command.known_tx_percent <= kMostForecastPercent;
  const double taken_percent = follows ? 100 * kRecipeBytes / command.block_bytes
                                       : 100 - command.known_tx_percent + kSketchPercent;
  command.known_tx_percent = std::max(100 - taken_percent, 0.0);
  // On lanes the last client has no mempool.
  const Ports helped(command);
  const double by_lanes =
      kLanesExcess * (helped.seconds(up) / kUsefulPart + helped.mbit.whole / kHomeLineMbit);
  command.serving_percent = 0;
  const Ports alone(command);
  const double from_relays = alone.seconds(up) / kUsefulPart + alone.mbit.each / kHomeLineMbit;
  return std::min(by_lanes, from_relays) + kRoundTripsSeconds;
}

std::string describe_relays_up(const CapacityCommand& command, const Ports& ports, Json& rows) {
  Table table{{"Relays up", "Time to all", fmt::format("Port for {:g} s", command.deadline_s),
               "Packets/s", "Deadline", "Largest crowd", "Expected"}};
  for (uint32_t up = command.relays; up > 0; --up) {
    const double port_mbit = ports.mbit.rate_needed(up) / command.fronts_per_relay;
    const double port_packets = ports.packets.rate_needed(up) / command.fronts_per_relay;
    rows.push_back({{"relays", up},
                    {"time_to_all_s", ports.seconds(up)},
                    {"port_mbit_needed", port_mbit},
                    {"port_packets_per_s_needed", port_packets},
                    {"meets_deadline", ports.suffice(up)},
                    {"keeps_up", ports.keep_up(up)},
                    {"largest_crowd", ports.largest_crowd(up)},
                    {"expected_s", expected_seconds(command, up)}});
    const char* shortfall = ports.keep_up(up) ? "missed" : "overloaded";
    table.push_back({std::to_string(up), fmt::format("{:.2f} s", ports.seconds(up)),
                     fmt::format("{:.0f} Mbit/s", std::ceil(port_mbit)),
                     fmt::format("{:.0f}", std::ceil(port_packets)),
                     ports.suffice(up) ? "met" : shortfall, std::to_string(ports.largest_crowd(up)),
                     fmt::format("{:.1f} s", expected_seconds(command, up))});
  }
  return render(table);
}

std::string describe_budgets(const CapacityCommand& command, const Ports& ports, Json& json) {
  json["serve_gb_per_day_needed"] = json["budgets_suffice"] = nullptr;
  if (!ports.gb_per_day_needed) return "";
  const double needed = std::ceil(*ports.gb_per_day_needed * 10) / 10;
  const bool suffice = command.serve_gb_per_day >= needed;
  json["serve_gb_per_day_needed"] = needed;
  json["budgets_suffice"] = suffice;
  return fmt::format(
      "Volunteers' budgets of {:g} GB a day {}: each needs {:g} GB, half of it for hijacks.\n{}",
      command.serve_gb_per_day, suffice ? "suffice" : "do not suffice", needed,
      suffice ? "" : "They turn clients away all day, and the relays' ports carry the rest.\n");
}

}  // namespace

Output CapacityCommand::run() const {
  const Ports ports(*this);
  const Load& mbit = ports.mbit;
  const std::optional<uint32_t> fewest = ports.fewest_relays();
  const double downlink_mbit = mbit.each / std::min(deadline_s, interval_s);

  Output output{{{"gbit_per_block", mbit.total(0) / 1000},
                 {"framing_bytes", ports.framing_bytes},
                 {"neighbour_gbit", mbit.neighbours / 1000},
                 {"client_downlink_mbit", downlink_mbit},
                 {"mean_mbit_per_relay", mbit.mean(relays)},
                 {"mean_packets_per_s_per_relay", ports.packets.mean(relays)},
                 {"fewest_relays", fewest ? Json(*fewest) : Json()},
                 {"largest_crowd", ports.largest_crowd(relays)},
                 {"by_relays_up", Json::array()}}};
  output.text = fmt::format(
      "{} clients that each lack {:g}% of a {}-byte block: {:.1f} Gbit, with {:g} bytes of "
      "framing\non each datagram. Serving neighbours add {:g} Gbit/s to the ports.\n\n{}\n",
      clients, 100 - known_tx_percent, block_bytes, mbit.total(0) / 1000, ports.framing_bytes,
      mbit.neighbours / 1000, describe_relays_up(*this, ports, output.json["by_relays_up"]));
  output.text += describe_budgets(*this, ports, output.json);
  output.text += fmt::format(
      "With ports of {:g} Mbit/s{}, {}.\n"
      "A crowd of over {} further clients, each taking every block whole, makes someone late\n"
      "whatever the order of service: a relay cannot tell them from honest nodes.\n"
      "A client needs {:.2f} Mbit/s. At a block every {:g} s, with polls and without neighbours,\n"
      "a relay sends {:.0f} Mbit/s on average and handles {:.0f} packets a second.\n"
      "These are floors, but for the expected time. That allows for forecasts, sketches, lanes,\n"
      "loss and a home line's round trips. Blocks that come close together take longer.\n",
      port_mbit, port_packets_per_s ? fmt::format(" and {:g} packets/s", *port_packets_per_s) : "",
      fewest ? fmt::format("at least {} relay{} must be up", *fewest, *fewest == 1 ? "" : "s")
             : fmt::format("even {} relays are too few", wire::kMaxRelays),
      ports.largest_crowd(relays), std::ceil(downlink_mbit * 100) / 100, interval_s,
      std::ceil(mbit.mean(relays)), std::ceil(ports.packets.mean(relays)));
  return output;
}

}  // namespace tessera::plan
