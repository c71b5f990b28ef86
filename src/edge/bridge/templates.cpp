#include "bridge/templates.h"

#include <fmt/format.h>

#include <charconv>

#include "ledger/merkle.h"
#include "rpc/json.h"

namespace tessera::bridge {
namespace {

using nlohmann::json;
using rpc::unquoted;
using rpc::value_of;

// Soft forks change their state at retargets, and on regtest at these heights.
constexpr ledger::Height kRegtestWindow = 144;
// Seconds by which a period's first block may be older than its parent (BIP 94). Bitcoin Core's
// templates keep to that on every chain.
constexpr uint32_t kMostTimeWarp = 600;

bool is_understood(std::string_view key, const json& value) {
  static constexpr std::array kNumbers{"coinbasevalue", "curtime", "expires",    "height",
                                       "maxtime",       "mintime", "sigoplimit", "sizelimit",
                                       "vbrequired",    "version", "weightlimit"};
  static constexpr std::array kOthers{
      "bits",       "capabilities", "coinbaseaux",       "default_witness_commitment",
      "mutable",    "longpollid",   "longpolluri",       "noncerange",
      "rules",      "submitold",    "previousblockhash", "target",
      "vbavailable"};
  return std::ranges::count(kOthers, key) > 0 ||
         (std::ranges::count(kNumbers, key) > 0 && value.is_number_unsigned() &&
          value.get<uint64_t>() <= uint64_t{ledger::kMaxMoney});
}

void read_transactions(std::string_view list, NodeTemplate& into) {
  ledger::Amount fees = 0;
  bool has_fees = list.starts_with('[');
  for (const std::string_view text : rpc::parts_of(list)) {
    const std::vector<std::string_view> members = rpc::parts_of(text);
    into.transactions.push_back(
        {unquoted(value_of(members, "hash")), unquoted(value_of(members, "data"))});
    const std::string_view required = value_of(members, "required");
    into.head.requires_transaction |= required.starts_with("true");
    const std::string_view digits = value_of(members, "fee");
    ledger::Amount fee = -1;
    has_fees &= std::from_chars(digits.begin(), digits.end(), fee).ptr == digits.end() &&
                fee >= 0 && fee <= ledger::kMaxMoney - fees;
    if (has_fees) fees += fee;
  }
  if (has_fees) into.head.fees = fees;
}

// A name that starts with "!" is one that miners must understand.
bool has_binding_vote(const json& fields) {
  const json votes = fields.value("vbavailable", json::object());
  for (const auto& vote : votes.items()) {
    if (vote.key().starts_with('!')) return true;
  }
  return fields.value("vbrequired", json(0)) != 0;
}

// Such a rule may change what a block must hold, or what its transactions count for.
bool has_unknown_rule(const json& fields) {
  return std::ranges::any_of(fields.value("rules", json::array()), [](const json& rule) {
    return !rule.is_string() ||
           (rule.get<std::string_view>().starts_with('!') && rule != "!segwit");
  });
}

std::string bits_text(uint32_t bits) { return fmt::format("{:08x}", bits); }

std::string_view doubt_of(const TemplateHead& model, const NewTip& tip, const ledger::Entry& parent,
                          const ledger::ChainParams& chain) {
  if (chain.difficulty == ledger::Difficulty::validator)
    return "only the node knows the next difficulty";
  const json& fields = model.fields;
  for (const auto& field : fields.items()) {
    if (!is_understood(field.key(), field.value()))
      return "the node's templates have a field that the bridge does not understand";
  }
  if (has_unknown_rule(fields)) return "the node's templates have a rule that the bridge lacks";
  if (model.requires_transaction) return "the node's templates require a transaction";
  if (!fields.contains("curtime") || fields.value("version", int64_t{-1}) < chain.min_version)
    return "the node's templates lack a time or a valid version";
  // The block that has taken the model's place.
  const ledger::Entry* below = ledger::HeaderTree::ancestor(&parent, model.height);
  const ledger::Header* mined = model.height == tip.height ? &tip.header
                                : below != nullptr         ? &below->header
                                                           : nullptr;
  if (mined == nullptr || mined->parent != model.parent)
    return "the node's last template is not of this branch";
  if (fields.value("bits", json()) != bits_text(mined->bits))
    return "the node's difficulty is not the roster's";
  const ledger::Amount reward = chain.reward_at(model.height);
  if (!model.fees || fields.value("coinbasevalue", json()) != reward + *model.fees)
    return "the node's reward is not the roster's first_reward, halved by its halving_interval";
  const ledger::Height height = tip.height + 1;
  if (chain.reward_at(height) != reward) return "the reward halves";
  // A template does not show a fork whose vote has yet to start, and that needs two periods.
  if (height - model.height >= kRegtestWindow) return "the node's last template is too old";
  if (has_binding_vote(fields) && crosses_period(model.height, height, chain))
    return "a soft fork may change the rules";
  return "";
}

}  // namespace

bool crosses_period(ledger::Height from, ledger::Height to, const ledger::ChainParams& chain) {
  return std::ranges::any_of(std::array{chain.retarget_interval, kRegtestWindow}, [&](auto period) {
    return period != 0 && from / period != to / period;
  });
}

std::string commitment_script(std::vector<ledger::Hash> wtxids) {
  const ledger::Hash nonce;
  return to_hex(ledger::kCommitmentPrefix) +
         to_hex(ledger::witness_commitment(std::move(wtxids), nonce.bytes).bytes);
}

NewTip NewTip::of(const ledger::Entry& entry, const ledger::HeaderTree& tree) {
  const uint32_t median_time = tree.median_time(&entry);
  uint32_t least_time = median_time + 1;
  const ledger::Height interval = tree.params().retarget_interval;
  if ((entry.height + 1) % (interval != 0 ? interval : kRegtestWindow) == 0)
    least_time = std::max(least_time + kMostTimeWarp, entry.header.time) - kMostTimeWarp;
  return {entry.hash, entry.header, entry.height, entry.work, tree.next_bits(&entry),
          least_time, median_time};
}

// The JSON parser would take 30 ms over a full template, so it is given only the head.
std::optional<NodeTemplate> read_template(std::string_view answer) {
  const auto members = rpc::parts_of(value_of(rpc::parts_of(answer), "result"));
  NodeTemplate read;
  json& fields = read.head.fields = json::object();
  for (size_t i = 0; i + 1 < members.size(); i += 2) {
    const std::string_view key = unquoted(members[i]);
    if (key == "transactions") continue;
    std::optional<json> value = rpc::parse_json(members[i + 1]);
    if (!value) return std::nullopt;
    if (!value->is_null()) fields[key] = std::move(*value);
  }
  const auto parent = ledger::Hash::from_hex(unquoted(value_of(members, "previousblockhash")));
  const json height = fields.value("height", json());
  if (!parent || !height.is_number_unsigned()) return std::nullopt;
  read.head.parent = *parent;
  read.head.height = height;
  read_transactions(value_of(members, "transactions"), read);
  return read;
}

std::vector<ledger::TxPtr> NodeTemplate::take_unseen(RecentHashes& seen) const {
  std::vector<ledger::TxPtr> unseen;
  for (const auto& [id, data] : transactions) {
    const std::optional<ledger::Hash> named = ledger::Hash::from_hex(id);
    if (named && !seen.add(*named)) continue;
    ledger::TxPtr transaction = ledger::parse_transaction(from_hex(data).value_or(Bytes{}));
    if (transaction && (transaction->wtxid() == named || seen.add(transaction->wtxid())))
      unseen.push_back(std::move(transaction));
  }
  return unseen;
}

std::optional<ledger::Hash> glimpse_hash(std::string_view answer, std::string_view key) {
  const size_t found = answer.find(key);
  if (found == std::string_view::npos) return std::nullopt;
  const size_t start = answer.find_first_not_of("\": \t\r\n", found + key.size());
  if (start == std::string_view::npos) return std::nullopt;
  return ledger::Hash::from_hex(answer.substr(start, 2 * sizeof(ledger::Hash)));
}

// The hash backwards, and a count as bcoin demands it.
std::string long_poll_id(const ledger::Hash& tip) { return to_hex(tip.bytes) + "00000000"; }

EmptyTemplate empty_template(const TemplateHead& model, Duration age, const NewTip& tip,
                             const ledger::Entry& parent, const ledger::ChainParams& chain) {
  if (const std::string_view doubt = doubt_of(model, tip, parent, chain); !doubt.empty())
    return {nullptr, doubt};
  json fields = model.fields;
  const auto replace = [&](const char* key, const json& value) {
    if (fields.contains(key)) fields[key] = value;
  };
  const int64_t then = fields["curtime"];
  const int64_t now = std::max<int64_t>(then + age / 1s, tip.least_time);
  for (const char* key : {"curtime", "maxtime"})
    replace(key, fields.value(key, int64_t{0}) + now - then);
  // BIP 23 has a number of seconds here, and bcoin a time.
  if (const int64_t expires = fields.value("expires", int64_t{0}); expires >= then)
    fields["expires"] = expires + now - then;
  fields["mintime"] = tip.least_time;
  fields["previousblockhash"] = tip.hash.hex();
  fields["height"] = tip.height + 1;
  fields["bits"] = bits_text(tip.next_bits);
  fields["target"] = ledger::target_of(tip.next_bits).value_or(ledger::Work{}).hex();
  fields["coinbasevalue"] = chain.reward_at(tip.height + 1);
  fields["transactions"] = json::array();
  replace("default_witness_commitment", commitment_script({ledger::Hash{}}));
  replace("longpollid", long_poll_id(tip.hash));
  replace("submitold", false);
  return {std::move(fields), ""};
}

}  // namespace tessera::bridge
