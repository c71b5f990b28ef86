#include "overview/record.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

#include "wire/channel.h"

namespace tessera::overview {
namespace {

// They key the checksum, so a record of an unknown layout reads as a damaged one.
constexpr wire::Secret kFirstLayout{1, 0};
constexpr wire::Secret kLayout{2, 0};
// No sum of a few such times overflows.
constexpr Duration kLongestTime = 50 * 365 * 24h;

struct Input : Reader {
  bool has_added = true;
  Duration shift{};
};

template <class T>
constexpr bool kIsAdded = false;
template <class T>
constexpr bool kIsAdded<Added<T>> = true;

void put(Bytes& /*out*/, const Client::Local& /*value*/) {}
void get(Input& /*in*/, Client::Local& /*value*/) {}
void put(Bytes& out, const Listed& listed) { append(out, listed.relays); }
void get(Input& in, Listed& listed) {
  while (in.ok() && !in.finished()) listed.relays.push_back(in.get<uint8_t>());
}

template <class T>
void put(Bytes& out, const T& value) {
  if constexpr (wire::Record<T>) {
    std::apply([&](const auto&... field) { (put(out, field), ...); }, T::fields(value));
  } else if constexpr (kIsAdded<T>) {
    put(out, value.value);
  } else if constexpr (std::is_same_v<T, bool>) {
    out.push_back(value);
  } else if constexpr (Plain<T>) {
    append_plain(out, value);
  } else {
    append_compact_size(out, value.size());
    for (const auto& item : value) put(out, item);
  }
}

template <class T>
void get(Input& in, T& value) {
  if constexpr (wire::Record<T>) {
    std::apply([&](auto&... field) { (get(in, field), ...); }, T::fields(value));
    if constexpr (std::is_same_v<T, Block>) {
      if (value.passages.empty()) in.fail();
    }
  } else if constexpr (kIsAdded<T>) {
    if (in.has_added) get(in, value.value);
  } else if constexpr (std::is_same_v<T, bool>) {
    value = in.get<uint8_t>() != 0;
  } else if constexpr (std::is_same_v<T, Route>) {
    value = std::min(in.get<Route>(), Route::none);
  } else if constexpr (std::is_same_v<T, Cause>) {
    value = std::min(in.get<Cause>(), Cause::both);
  } else if constexpr (std::is_same_v<T, Duration>) {
    value = std::clamp(in.get<Duration>(), -kLongestTime, kLongestTime);
  } else if constexpr (std::is_same_v<T, Instant>) {
    value = in.get<Instant>();
    if (value != kNever)
      value = std::clamp(value, Instant(-kLongestTime), Instant(kLongestTime)) + in.shift;
  } else if constexpr (Plain<T>) {
    value = in.get<T>();
  } else {
    for (uint64_t left = in.compact_size(); left > 0 && in.ok(); --left) {
      value.push_back({});
      get(in, value.back());
    }
  }
}

void rank_among_worst(const Block& block, std::vector<Block>& worst, size_t most) {
  const auto place =
      std::ranges::upper_bound(worst, block.time_to_all(), std::greater(), &Block::time_to_all);
  if (static_cast<size_t>(place - worst.begin()) >= most) return;
  worst.insert(place, block);
  if (worst.size() > most) worst.pop_back();
}

}  // namespace

Prefix Prefix::of(wire::Network network) {
  return {network, 0, static_cast<uint8_t>(network >= wire::kIpv4Network ? 24 : 48)};
}

uint64_t Prefix::owner() const {
  if (as != 0) return as;
  return uint64_t{1} << 63 | (first & wire::kIpv4Network) |
         first >> ((first & wire::kIpv4Network) != 0 ? 32 : 16);
}

std::string to_string(const Prefix& prefix) {
  wire::Endpoint start{};
  boost::endian::store_big_u48(start.address, prefix.first);
  if ((prefix.first & wire::kIpv4Network) != 0) {
    return fmt::format("{}.{}.{}.0/{}", start.address[0], start.address[1], start.address[2],
                       prefix.length);
  }
  const std::string bracketed = wire::to_string(start);
  return fmt::format("{}/{}", bracketed.substr(1, bracketed.find(']') - 1), prefix.length);
}

void Extent::keep_groups(size_t most) {
  if (groups.size() <= most) return;
  groups_left_out += groups.size() - most;
  groups.resize(most);
  groups.shrink_to_fit();
}

uint32_t Block::late_relays() const {
  return std::ranges::count_if(
      passages, [&](const Passage& passage) { return passage.held - given() > kRelayDeadline; });
}

Duration Block::time_to_all() const {
  return std::max(std::ranges::max(passages, {}, &Passage::held).held, base + delays.longest) -
         began;
}

void Period::add(const Block& block, size_t most_worst) {
  ++blocks;
  passages += block.passages.size();
  late_relays += block.late_relays();
  late_clients += block.late_clients;
  delays.add(block.delays, block.base - block.began);
  rank_among_worst(block, worst, most_worst);
}

void Period::add(const Period& other, size_t most_worst) {
  blocks += other.blocks;
  passages += other.passages;
  late_relays += other.late_relays;
  late_clients += other.late_clients;
  delays.add(other.delays, {});
  for (const Block& block : other.worst) rank_among_worst(block, worst, most_worst);
}

Bytes to_bytes(const Record& record) {
  Bytes bytes;
  bytes.reserve(record.clients.size() * sizeof(Client));
  put(bytes, record);
  append_plain(bytes, wire::siphash(kLayout, bytes));
  return bytes;
}

std::optional<Record> parse_record(ByteView bytes, std::optional<Instant> made) {
  if (bytes.size() < sizeof(uint64_t)) return std::nullopt;
  const ByteView content = bytes.first(bytes.size() - sizeof(uint64_t));
  const auto checksum = Reader(bytes.subspan(content.size())).get<uint64_t>();
  const bool has_added = checksum == wire::siphash(kLayout, content);
  if (!has_added && checksum != wire::siphash(kFirstLayout, content)) return std::nullopt;
  Instant own_time;
  Input head{Reader(content)};
  get(head, own_time);
  if (own_time == kNever) return std::nullopt;
  Record record;
  Input in{Reader(content), has_added, made.value_or(own_time) - own_time};
  get(in, record);
  if (!in.finished()) return std::nullopt;
  return record;
}

}  // namespace tessera::overview
