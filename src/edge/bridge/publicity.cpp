#include "bridge/publicity.h"

#include "bridge/mempool_entry.h"
#include "bridge/protocol.h"

namespace tessera::bridge {
namespace {

using nlohmann::json;

// Until a new peer's fee filter has come, the node lists it as 0.
constexpr uint64_t kGreetingSeconds = 60;

// More than 1,000 coins is no fee, and would overflow below.
std::optional<int64_t> fee_in(const json& coins) {
  const std::optional<int64_t> fee = amount_in(coins);
  return fee >= 0 && fee <= 1000 * ledger::kCoin ? fee : std::nullopt;
}

std::optional<uint64_t> number_in(const json& value) {
  return value.is_number_unsigned() && value <= UINT32_MAX ? std::optional(value.get<uint64_t>())
                                                           : std::nullopt;
}

// A bridge passes no transaction on.
bool is_stranger(const json& peer) {
  const json& network = member(peer, "network");
  return member(peer, "connection_type") == "outbound-full-relay" && network.is_string() &&
         network != "not_publicly_routable" && member(peer, "subver") != kAgent;
}

bool takes_any_kind(const json& peer) {
  const json& received = member(peer, "bytesrecv_per_msg");
  return member(peer, "relaytxes") == true && received.is_object() &&
         !received.contains("filterload");
}

}  // namespace

Strangers::Strangers(const json& peers, size_t pools_nodes) : needed_(pools_nodes + 1) {
  if (!peers.is_array()) return;
  for (const json& peer : peers) {
    const std::optional<int64_t> fee_rate = fee_in(member(peer, "minfeefilter"));
    const std::optional<uint64_t> connected_s = number_in(member(peer, "conntime"));
    if (is_stranger(peer) && takes_any_kind(peer) && fee_rate && connected_s)
      all_.push_back({*fee_rate, *connected_s + kGreetingSeconds});
  }
}

bool Strangers::make_public(const ledger::Transaction& transaction, const json& entry) const {
  if (member(entry, "wtxid") != transaction.wtxid().hex()) return false;
  const std::optional<int64_t> fee = fee_in(member(member(entry, "fees"), "base"));
  const std::optional<uint32_t> size = virtual_size_in(entry);
  const std::optional<uint64_t> came_s = number_in(member(entry, "time"));
  if (!fee || !size || !came_s || member(entry, "unbroadcast") != false) return false;
  const int64_t fee_rate = 1000 * *fee / static_cast<int64_t>(*size);
  const auto is_told = [&](const Stranger& each) {
    return each.since_s <= *came_s && each.fee_rate <= fee_rate;
  };
  return std::cmp_greater_equal(std::ranges::count_if(all_, is_told), needed_);
}

}  // namespace tessera::bridge
