#include "validator/rpc_validator.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "wire/branch.h"

namespace tessera::validator {
namespace {

using nlohmann::json;
using store::Verdict;
using Kind = Verdict::Kind;

constexpr int64_t kMiscellaneous = -1;  // for a node's own failures, and for "not found"
constexpr int64_t kNotFound = -5;
constexpr int64_t kOutOfRange = -8;
constexpr int64_t kUndecodable = -22;
constexpr int64_t kInternal = -32603;  // likewise, and btcd's for the header of a side block

constexpr size_t kMaxRemembered = 4096;
constexpr size_t kMaxReasonBytes = 200;

constexpr std::string_view kRejected = "rejected: ";

// Reasons travel to submitters and into logs.
std::string printable(std::string_view text) {
  std::string result(text.substr(0, kMaxReasonBytes));
  std::ranges::replace_if(result, [](uint8_t c) { return std::isprint(c) == 0; }, '?');
  return result;
}

bool says_any(const rpc::Answer& answer, int64_t code,
              std::initializer_list<std::string_view> phrases) {
  return answer.error && answer.error->code == code &&
         std::ranges::any_of(phrases, [&](std::string_view phrase) {
           return boost::algorithm::icontains(answer.error->message, phrase);
         });
}

// Nothing for the errors that mean "there is no such thing".
std::optional<json> result_of(rpc::Answer answer, std::string_view method) {
  if (!answer.error) return std::move(answer.result);
  const int64_t code = answer.error->code;
  if (code == kNotFound || code == kOutOfRange ||
      says_any(answer, kMiscellaneous, {"not found", "not available", "pruned", "out of range"}))
    return std::nullopt;
  throw rpc::NoAnswer(
      fmt::format("the validating node fails {}: {}", method, printable(answer.error->message)));
}

std::optional<json> look_up(const rpc::JsonRpc& node, std::string_view method, json params) {
  return result_of(node.call(method, std::move(params)), method);
}

struct Tips {
  std::string status;  // of one block; empty if no branch ends there
  size_t invalid = 0;
};

// Empty if the node cannot say: the list grows with every race, and nothing that is needed to
// follow the best chain may hang on it.
Tips read_tips(const rpc::JsonRpc& node, const std::string& hash) try {
  Tips tips;
  for (const json& tip : look_up(node, "getchaintips", json::array()).value_or(json::array())) {
    if (tip.at("hash") == hash) tips.status = tip.at("status");
    if (tip.at("status") == "invalid") ++tips.invalid;
  }
  return tips;
} catch (const rpc::NoAnswer&) {
  return {};
}

}  // namespace

RpcValidator::RpcValidator(const settings::ValidatorSettings& settings, uint32_t witness_time,
                           Duration timeout, std::filesystem::path log)
    : node_(settings.url, settings.credentials_file, timeout),
      witness_time_(witness_time),
      validated_(std::move(log)) {}

Verdict RpcValidator::verdict(const ledger::Block& block) try {
  const auto side = on_side_branches_.find(block.hash());
  Standing standing;
  if (side != on_side_branches_.end()) {
    standing = standing_of(block.hash());
    if (standing.place == Place::side_branch && side->second.validated)
      standing.place = Place::validated;
  }
  std::string words = "duplicate";
  if (standing.place == Place::unknown || standing.place == Place::above_gap ||
      (standing.place == Place::side_branch &&
       standing.invalid_branches > side->second.invalid_branches)) {
    words = submit(block);
    standing = standing_of(block.hash());
    if (standing.place == Place::side_branch || standing.place == Place::above_gap)
      standing.place = try_as_tip(block, standing.place);
  }
  const auto [place, active_at, invalid_branches] = standing;
  note_place(block, place);
  Verdict verdict = judge(block, words, place);
  if (verdict.kind == Kind::valid && active_at > 0) validated_.add(block, active_at);
  if (verdict.kind == Kind::inconclusive && place == Place::side_branch && validated_.has(block))
    verdict = {Kind::valid};
  on_side_branches_.erase(block.hash());
  if (verdict.kind == Kind::inconclusive && place == Place::side_branch) {
    if (on_side_branches_.size() == kMaxRemembered) on_side_branches_.clear();
    on_side_branches_[block.hash()] = {block.header().parent, invalid_branches};
  }
  return verdict;
} catch (const rpc::NoAnswer& error) {
  return {Kind::unavailable, error.what()};
} catch (const json::exception& error) {
  return {Kind::unavailable,
          "the validating node's answer has an unexpected form: " + printable(error.what())};
}

void RpcValidator::note_place(const ledger::Block& block, Place place) {
  auto below = on_side_branches_.find(block.header().parent);
  while (below != on_side_branches_.end() && !below->second.validated) {
    const ledger::Hash parent = below->second.parent;
    if (place == Place::validated) {
      below->second.validated = true;
    } else if (place == Place::above_gap) {
      on_side_branches_.erase(below);  // The node may have lost its body.
    } else {
      return;
    }
    below = on_side_branches_.find(parent);
  }
}

std::string RpcValidator::submit(const ledger::Block& block) const {
  const rpc::Answer answer = node_.submit(block.bytes());
  if (!answer.error) return answer.result.is_null() ? "" : answer.result.get<std::string>();
  if (answer.error->code == kUndecodable) return "bad-encoding: " + answer.error->message;
  throw rpc::NoAnswer("the validating node fails submitblock: " + printable(answer.error->message));
}

RpcValidator::Standing RpcValidator::standing_of(const ledger::Hash& block) const {
  const std::string hash = block.hex();
  rpc::Answer answer = node_.call("getblockheader", json::array({hash}));
  bool reports_validation = false;
  if (!says_any(answer, kInternal, {"not in the main chain"})) {
    const std::optional<json> header = result_of(std::move(answer), "getblockheader");
    if (!header) return {};
    // Not by "confirmations": bcoin counts them for side blocks too.
    const auto height = header->at("height").get<ledger::Height>();
    if (look_up(node_, "getblockhash", json::array({height})) == json(hash))
      return {Place::validated, height};
    // Only Core answers so. btcd calls any side block that it has stored a "valid-fork".
    reports_validation = header->value("confirmations", 0) == -1;
  }
  const auto [status, invalid] = read_tips(node_, hash);
  const Place place = status == "invalid"                              ? Place::invalid
                      : status == "valid-fork" && reports_validation   ? Place::validated
                      : status == "headers-only" && reports_validation ? Place::above_gap
                                                                       : Place::side_branch;
  return {.place = place, .invalid_branches = invalid};
}

// Any failure leaves it in its `place`.
RpcValidator::Place RpcValidator::try_as_tip(const ledger::Block& block, Place place) try {
  const auto header_of = [&](const json& hash) {
    return look_up(node_, "getblockheader", json::array({hash})).value_or(json::object());
  };
  const json header = header_of(block.hash().hex());
  if (header.value("confirmations", 0) != -1 || !header.contains("chainwork")) return place;
  const json tip = look_up(node_, "getbestblockhash", json::array()).value_or(json());
  const auto own = ledger::Work::from_hex(header.value("chainwork", ""));
  const auto best = ledger::Work::from_hex(header_of(tip).value("chainwork", ""));
  if (!own || !best) return place;
  // bcoin counts a side block's confirmations down from its tip, so the parent has 0. Core has -1.
  if (*own > *best && header_of(block.header().parent.hex()).value("confirmations", -1) == 0)
    return place;
  if (*own != *best) return *own > *best ? Place::above_gap : Place::side_branch;

  look_up(node_, "preciousblock", json::array({block.hash().hex()}));
  look_up(node_, "preciousblock", json::array({tip}));
  const Place tried = place_of(block.hash());
  return tried == Place::unknown ? place : tried;
} catch (const rpc::NoAnswer&) {
  return place;
}

std::optional<bool> RpcValidator::is_tip(const ledger::Hash& block) const {
  if (read_tips(node_, block.hex()).status == "active") return true;
  return place_of(block) == Place::validated ? std::optional(false) : std::nullopt;
}

Verdict RpcValidator::judge(const ledger::Block& block, std::string_view words, Place place) const {
  const bool prefixed = words.starts_with(kRejected);
  if (prefixed) words.remove_prefix(kRejected.size());
  const Meaning meaning = meaning_of(words);
  if (meaning == Meaning::witness_fault) return rejected(block, words, meaning);
  if (place == Place::validated) {
    // A node may add a missing nonce to what it is sent, or may have had another body first.
    const bool took_these = words.empty() && !prefixed && !block.lacks_witnesses();
    return took_these || !block.witnesses_in_doubt(witness_time_) ? Verdict{Kind::valid}
                                                                  : compare_bytes(block);
  }
  if (meaning == Meaning::fault || meaning == Meaning::fault_in_bytes)
    return rejected(block, words, meaning);
  if (place == Place::invalid) {
    return rejected(block, meaning == Meaning::taken ? "its branch is invalid" : words);
  }
  switch (meaning) {
    case Meaning::parent_missing:
      return {Kind::unavailable,
              "the validating node lacks the block's parent: it is behind, or on another chain"};
    case Meaning::too_early:
      return {Kind::unavailable, "the block is too early by the validating node's clock"};
    case Meaning::taken:
      if (place == Place::side_branch)
        return {Kind::inconclusive, std::string(wire::kSideBranchReason)};
      if (place == Place::above_gap)
        return {Kind::unavailable,
                "the validating node is behind: it lacks blocks below this one, or has yet to "
                "validate them"};
      if (prefixed && words == "duplicate" && was_discarded(block)) {
        return rejected(block, "it has judged it before, and discarded it");
      }
      return {Kind::unavailable, "the validating node has not kept the block"};
    default:
      break;
  }
  // A block on the node's tip that is not its tip now has failed itself, before any descendant.
  const std::optional<bool> on_tip = is_tip(block.header().parent);
  if (meaning == Meaning::fault_in_prose && on_tip == true) return rejected(block, words);
  // Once the node has gone on without it, the block holds nothing up.
  return {on_tip == false ? Kind::inconclusive : Kind::unavailable,
          "the validating node has not accepted it: " + printable(words)};
}

Verdict RpcValidator::rejected(const ledger::Block& block, std::string_view reason,
                               Meaning meaning) const {
  const bool only_these =
      meaning == Meaning::witness_fault || block.lacks_witnesses() ||
      (meaning == Meaning::fault_in_bytes && block.witnesses_in_doubt(witness_time_));
  const bool is_early =
      reason.starts_with("unexpected-witness") && block.header().time >= witness_time_;
  return {only_these ? Kind::wrong_body : Kind::invalid,
          "the validating node rejects it: " + printable(reason) +
              (is_early ? "; if it is from before BIP 141, raise the roster's witness_time" : "")};
}

Verdict RpcValidator::compare_bytes(const ledger::Block& block) const {
  const auto copy = look_up(node_, "getblock", json::array({block.hash().hex(), 0}));
  const std::optional<bool> needs = copy ? std::nullopt : needs_witnesses(block.hash());
  if (!copy && !needs) {
    return {Kind::body_unknown,
            "the validating node cannot show its copy of the block, and too few peers agree on its "
            "witnesses; start any that is down, or if only one has it, see trust_only_holder"};
  }
  if (copy ? copy->get<std::string>() == to_hex(block.bytes()) : needs != block.lacks_witnesses())
    return {Kind::valid};
  return {Kind::wrong_body, "the validating node holds this block with other witnesses"};
}

std::optional<bool> RpcValidator::needs_witnesses(const ledger::Hash& block) const try {
  const json::json_pointer first_height("/deployments/segwit/height");
  const json rules = node_.call("getdeploymentinfo", json::array({block.hex()})).result;
  if (!rules.contains(first_height)) return std::nullopt;
  return rules.at("height").get<int64_t>() >= rules.at(first_height).get<int64_t>();
} catch (const rpc::Denied&) {
  return std::nullopt;
}

// bcoin gives its reason for a rejection once, perhaps to another peer, and from then on says
// "duplicate" and keeps nothing. It does the same while it lacks the parent, and any node may lose
// a block in a restart. So this takes a known parent, and a second try that ends the same way.
bool RpcValidator::was_discarded(const ledger::Block& block) const {
  return place_of(block.header().parent) != Place::unknown &&
         submit(block) == "rejected: duplicate" && place_of(block.hash()) == Place::unknown;
}

}  // namespace tessera::validator
