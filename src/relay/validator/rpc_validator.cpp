#include "validator/rpc_validator.h"

#include <fmt/format.h>

#include <algorithm>

namespace tessera::validator {
namespace {

using nlohmann::json;
using store::Verdict;
using Kind = Verdict::Kind;

// Bitcoin Core's error codes.
constexpr int64_t kMiscellaneous = -1;  // bcoin uses it for "not found"
constexpr int64_t kNotFound = -5;
constexpr int64_t kOutOfRange = -8;
constexpr int64_t kUndecodable = -22;

constexpr size_t kMaxRemembered = 4096;
constexpr size_t kMaxReasonBytes = 200;

// Answers to `submitblock` that say nothing about the block.
constexpr std::array<std::string_view, 3> kTaken{"duplicate", "inconclusive",
                                                 "duplicate-inconclusive"};
// bcoin says "bad-prevblk" for a parent that it lacks.
constexpr std::array<std::string_view, 2> kParentMissing{"prev-blk-not-found", "bad-prevblk"};

bool is_one_of(std::string_view text, std::span<const std::string_view> choices) {
  return std::ranges::find(choices, text) != choices.end();
}

// Reasons travel to submitters and into logs.
std::string printable(std::string_view text) {
  std::string result(text.substr(0, kMaxReasonBytes));
  std::ranges::replace_if(result, [](uint8_t c) { return std::isprint(c) == 0; }, '?');
  return result;
}

Verdict rejected(std::string_view reason) {
  return {Kind::invalid, "the validating node rejects it: " + printable(reason)};
}

// What the node said to `submitblock`. Empty for null.
std::string reason_in(const rpc::Answer& answer) {
  constexpr std::string_view kPrefix = "rejected: ";  // bcoin's
  const auto reason = answer.result.is_null() ? "" : answer.result.get<std::string>();
  return reason.starts_with(kPrefix) ? reason.substr(kPrefix.size()) : reason;
}

// Nothing for the errors that mean "there is no such thing".
std::optional<json> look_up(const rpc::JsonRpc& node, std::string_view method, json params) {
  rpc::Answer answer = node.call(method, std::move(params));
  if (!answer.error) return std::move(answer.result);
  const int64_t code = answer.error->code;
  if (code == kNotFound || code == kOutOfRange || code == kMiscellaneous) return std::nullopt;
  throw rpc::NoAnswer(
      fmt::format("the validating node fails {}: {}", method, printable(answer.error->message)));
}

}  // namespace

RpcValidator::RpcValidator(const settings::ValidatorSettings& settings, Duration timeout)
    : node_(settings.url, settings.credentials_file, timeout) {}

Verdict RpcValidator::verdict(const ledger::Block& block) try {
  std::optional<Verdict> verdict;
  if (inconclusive_.contains(block.hash())) verdict = standing(block.hash());
  if (!verdict) verdict = submit(block);
  if (!verdict) verdict = standing(block.hash());
  inconclusive_.erase(block.hash());
  if (!verdict) return verdict_on_dropped(block);
  if (verdict->kind == Kind::inconclusive) {
    if (inconclusive_.size() == kMaxRemembered) inconclusive_.clear();
    inconclusive_.insert(block.hash());
  }
  return *verdict;
} catch (const rpc::NoAnswer& error) {
  return {Kind::unavailable, error.what()};
} catch (const json::exception& error) {
  return {Kind::unavailable,
          "the validating node's answer has an unexpected form: " + printable(error.what())};
}

// bcoin gives its reason for a rejection once, perhaps to another peer, and from then on says
// "duplicate" and keeps nothing. It does the same while it lacks the parent, and any node may lose
// a block in a restart. So this takes a known parent, and a second try that ends the same way.
Verdict RpcValidator::verdict_on_dropped(const ledger::Block& block) const {
  if (look_up(node_, "getblockheader", json::array({block.header().parent.hex()})) &&
      reason_in(send(block)) == "duplicate" && !standing(block.hash())) {
    return rejected("it has judged it before, and discarded it");
  }
  return {Kind::unavailable, "the validating node has not kept the block"};
}

rpc::Answer RpcValidator::send(const ledger::Block& block) const {
  return node_.call("submitblock", json::array({to_hex(block.bytes())}));
}

std::optional<Verdict> RpcValidator::submit(const ledger::Block& block) const {
  const rpc::Answer answer = send(block);
  if (answer.error) {
    if (answer.error->code == kUndecodable) return rejected(answer.error->message);
    throw rpc::NoAnswer("the validating node fails submitblock: " +
                        printable(answer.error->message));
  }
  const std::string reason = reason_in(answer);
  if (reason.empty() || is_one_of(reason, kTaken)) return std::nullopt;
  if (is_one_of(reason, kParentMissing)) {
    return Verdict{
        Kind::unavailable,
        "the validating node lacks the block's parent: it is behind, or on another chain"};
  }
  if (reason == "time-too-new") {
    return Verdict{Kind::unavailable, "the block is too early by the validating node's clock"};
  }
  return rejected(reason);
}

std::optional<Verdict> RpcValidator::standing(const ledger::Hash& block) const {
  const std::string hash = block.hex();
  const auto header = look_up(node_, "getblockheader", json::array({hash}));
  if (!header) return std::nullopt;
  // Not "confirmations": bcoin counts them for side blocks too.
  const auto height = header->at("height").get<ledger::Height>();
  if (look_up(node_, "getblockhash", json::array({height})) == json(hash)) {
    return Verdict{Kind::valid};
  }
  for (const json& tip : look_up(node_, "getchaintips", json::array()).value_or(json::array())) {
    if (tip.at("hash") != hash) continue;
    if (tip.at("status") == "valid-fork") return Verdict{Kind::valid};
    if (tip.at("status") == "invalid") return rejected("its branch is invalid");
  }
  return Verdict{Kind::inconclusive,
                 "the validating node holds it on a side branch and has not validated it in full"};
}

}  // namespace tessera::validator
