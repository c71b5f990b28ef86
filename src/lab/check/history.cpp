#include "check/history.h"

#include <fmt/compile.h>
#include <fmt/ranges.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <ranges>
#include <unordered_set>

#include "base/error.h"
#include "base/files.h"
#include "scenario/scenario.h"

namespace tessera::check {
namespace {

using nlohmann::json;

enum Field : uint16_t {
  kBlock = 1 << 0,
  kParent = 1 << 1,
  kWork = 1 << 2,
  kValid = 1 << 3,
  kRelays = 1 << 4,
  kTime = 1 << 5,
  kSeq = 1 << 6,
  kState = 1 << 7,
  kReason = 1 << 8,
  kServers = 1 << 9,
  kPorts = 1 << 10,
  kArrival = 1 << 11,
  kType = 1 << 12,
};

struct Layout {
  std::string_view event;
  const char* who = nullptr;
  int fields = 0;
  const char* amount = nullptr;
};

// In the order of Record::Kind. The kinds from `mined` on are never in a file.
constexpr std::array<Layout, 28> kLayouts{{
    {"submit", "pool", kBlock | kParent | kWork | kValid, "bytes"},
    {"given", "relay", kBlock},
    {"saved", nullptr, kBlock | kRelays},
    {"held", "relay", kBlock},
    {"announce", "relay", kBlock | kWork | kTime | kSeq},
    {"have", "client", kBlock | kArrival},
    {"tip", "client", kBlock | kWork},
    {"status", "client", kState},
    {"start", nullptr, kTime},
    {"prefix", nullptr, kBlock | kParent | kWork, "bytes"},
    {"process", "client"},
    {"sign", "relay", kBlock | kWork | kSeq},
    {"inspected", "relay"},
    {"stored", "relay", kBlock},
    {"unsaved", nullptr, kBlock | kReason},
    {"egress", nullptr, 0, "bytes"},
    {"lag", nullptr, kReason, "lag_us"},
    {"neighbours", "client", kServers | kPorts},
    {"rogue", "client"},
    {"neighbour_traffic", nullptr, 0, "bytes"},
    {"crash", "relay", kReason},
    {"serves", "client", kPorts},
    {"roster", "client", kSeq},
    {"sends", nullptr, kType, "count"},
    {"hidden_neighbours", "client", kSeq | kServers | kPorts},
    {"left_hidden", "client", kSeq | kBlock},
    {"exposed", "client", kReason},
    {"hold", "client", kReason},
}};
// In the order of client::Status.
constexpr std::array<std::string_view, 3> kStates{"fresh", "isolated", "stale"};

// By hand, because a run has millions of lines.
void format_line(const Record& record, std::string& line) {
  const Layout& layout = kLayouts.at(static_cast<size_t>(record.kind));
  const auto number = [&](std::string_view key, const auto& value) {
    line += fmt::format(FMT_COMPILE(",\"{}\":{}"), key, value);
  };
  const auto word = [&](std::string_view key, std::string_view value) {
    line.append(",\"").append(key).append("\":\"").append(value).append("\"");
  };
  line = fmt::format(FMT_COMPILE("{{\"t_us\":{}"), record.at / 1us);
  word("event", layout.event);
  if (layout.who) number(layout.who, record.who);
  if (layout.fields & kBlock) word("block", record.block.hex());
  if (layout.fields & kParent) word("parent", record.parent.hex());
  if (layout.fields & kWork) word("work", record.work.hex());
  if (layout.fields & kValid) number("valid", record.valid);
  if (layout.fields & kRelays) number("relays", json(scenario::members(record.relays)).dump());
  if (layout.fields & kServers) number("servers", json(record.servers).dump());
  if (layout.fields & kPorts) number("ports", json(record.ports).dump());
  if (layout.fields & kTime) number("time_ms", record.time_ms);
  if (layout.fields & kSeq) number("seq", record.seq);
  if (layout.fields & kState) word("state", kStates[static_cast<size_t>(record.state)]);
  if (layout.amount) number(layout.amount, record.amount);
  if (layout.fields & kArrival && record.arrival) {
    if (record.arrival->relay) number("relay", *record.arrival->relay);
    number("known_us", record.arrival->known_for / 1us);
    number("repair_us", record.arrival->repair / 1us);
    number("packet_bytes", record.arrival->packet_bytes);
  }
  if (layout.fields & (kReason | kType)) {
    number(layout.fields & kType ? "type" : "reason",
           json(record.reason).dump(-1, ' ', false, json::error_handler_t::replace));
  }
  line += "}\n";
}

template <class T>
T hex_field(const json& object, const char* key) {
  const std::optional<T> value = T::from_hex(object.at(key).get<std::string>());
  if (!value) throw InputError("{} is not a hexadecimal number of the right length", key);
  return *value;
}

model::Arrival arrival_in(const json& object) {
  const auto duration = [&](const char* key) {
    return std::clamp<int64_t>(object.at(key), 0, scenario::kForever / 1us) * 1us;
  };
  model::Arrival arrival{.known_for = duration("known_us"),
                         .repair = duration("repair_us"),
                         .packet_bytes = object.value("packet_bytes", uint64_t{0})};
  if (object.contains("relay")) arrival.relay = object["relay"].get<uint32_t>();
  return arrival;
}

std::optional<Record> parse_line(std::string_view line) {
  const json object = json::parse(line);
  const auto* layout =
      std::ranges::find(kLayouts, object.at("event").get<std::string>(), &Layout::event);
  if (layout == kLayouts.end()) return std::nullopt;
  Record record{.kind = static_cast<Record::Kind>(layout - kLayouts.begin()),
                .at = object.at("t_us").get<int64_t>() * 1us};
  if (layout->who) record.who = object.at(layout->who);
  if (layout->fields & kBlock) record.block = hex_field<ledger::Hash>(object, "block");
  if (layout->fields & kParent) record.parent = hex_field<ledger::Hash>(object, "parent");
  if (layout->fields & kWork) record.work = hex_field<ledger::Work>(object, "work");
  if (layout->fields & kValid) record.valid = object.at("valid");
  if (layout->fields & kTime) record.time_ms = object.at("time_ms");
  if (layout->fields & kServers) object.at("servers").get_to(record.servers);
  if (layout->fields & kPorts) record.ports = object.value("ports", record.ports);
  if (layout->fields & kSeq) record.seq = object.at("seq");
  if (layout->fields & kReason) record.reason = object.at("reason");
  if (layout->fields & kType) record.reason = object.value("type", "");
  if (layout->fields & kArrival && object.contains("known_us")) record.arrival = arrival_in(object);
  if (layout->amount) record.amount = object.value(layout->amount, uint64_t{0});
  if (layout->fields & kRelays) {
    for (const uint32_t relay : object.at("relays").get<std::vector<uint32_t>>()) {
      if (relay >= wire::kMaxRelays) throw InputError("there is no relay {}", relay);
      record.relays |= scenario::only(relay);
    }
  }
  if (layout->fields & kState) {
    const auto* state = std::ranges::find(kStates, object.at("state").get<std::string>());
    if (state == kStates.end()) throw InputError("state must be one of {}", kStates);
    record.state = static_cast<client::Status>(state - kStates.begin());
  }
  return record;
}

}  // namespace

void tidy(History& history) {
  using enum Record::Kind;
  std::unordered_set<ledger::Hash> older;
  for (const Record& record : history) {
    if (record.kind == prefix) older.insert(record.block);
  }
  std::erase_if(history, [&](const Record& record) {
    const Record::Kind kind = record.kind;
    return (kind == given || kind == held || kind == have || kind == stored) &&
           older.contains(record.block);
  });
  std::ranges::stable_sort(history, {}, &Record::at);
}

void write_history(const std::filesystem::path& file, const History& history) {
  std::ofstream out(file);
  std::string line;
  for (const Record& record : history) {
    format_line(record, line);
    out << line;
  }
  if (!out.flush()) throw_errno(fmt::format("cannot write {}", file.string()));
}

void read_history(const std::filesystem::path& file, History& history) {
  constexpr size_t kMostBytes = size_t{2} << 30;
  constexpr size_t kMostLineBytes = size_t{1} << 20;
  const std::string text = read_text(file, kMostBytes);
  size_t number = 0;
  for (const auto piece : std::views::split(text, '\n')) {
    const std::string_view line(piece.begin(), piece.end());
    ++number;
    if (line.find_first_not_of(" \r") == std::string_view::npos) continue;
    try {
      if (line.size() > kMostLineBytes) throw InputError("the limit for a line is 1 MiB");
      if (std::optional<Record> record = parse_line(line)) history.push_back(*std::move(record));
    } catch (const std::exception& error) {
      throw InputError("{}:{}: {}", file.string(), number, error.what());
    }
  }
}

}  // namespace tessera::check
