#include "bridge/pool_call.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string/predicate.hpp>

#include "rpc/json.h"
#include "runner/screen.h"

namespace tessera::bridge {
namespace {

using ledger::BodyFault;
using ledger::HeaderVerdict;
using nlohmann::json;

constexpr std::string_view kPlaceholder = "the block";
constexpr std::string_view kVersion2 = R"("jsonrpc":"2.0")";

// A pool that builds on a block template may send the coinbase without its witness, which is then
// one item of 32 zeroes. `block` must be well formed.
Bytes with_witness_nonce(ByteView block) {
  static constexpr std::array<uint8_t, 34> kWitness{1, 32};
  Reader in(block);
  in.get<ledger::Header>();
  in.compact_size();
  Bytes out(block.begin(), in.rest().begin());
  ledger::TxFields coinbase;
  ledger::read_transaction(in, coinbase);
  if (!coinbase.has_witness()) coinbase.inputs.at(0).witness = kWitness;
  append(out, ledger::encode(coinbase));
  append(out, in.rest());
  return out;
}

// BIP 22 has words for some reasons, and allows any text for the others.
std::string_view in_standard_words(std::string_view reason) {
  for (const auto& [ours, standard] :
       {std::pair{to_string(HeaderVerdict::no_work), "high-hash"},
        {to_string(HeaderVerdict::bad_bits), "bad-diffbits"},
        {to_string(HeaderVerdict::too_easy), "high-hash"},
        {to_string(HeaderVerdict::steep_step), "bad-diffbits"},
        {to_string(HeaderVerdict::too_old), "time-too-old"},
        {to_string(HeaderVerdict::bad_version), "bad-version"},
        {to_string(BodyFault::wrong_merkle_root), "bad-txnmrklroot"}}) {
    if (reason == ours) return standard;
  }
  return reason;
}

std::string text_of(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::optional<std::string_view> block_text(const json& call) {
  const json& params = member(call, "params");
  const json& hex = params.is_array() && !params.empty() ? params[0] : member(params, "hexdata");
  if (member(call, "method") != "submitblock" || !hex.is_string()) return std::nullopt;
  return hex.get<std::string_view>();
}

// The position of the one call whose block is kPlaceholder.
std::optional<size_t> holder_of_placeholder(const json& request) {
  const auto has_it = [](const json& call) { return block_text(call) == kPlaceholder; };
  if (has_it(request)) return 0;
  if (!request.is_array() || std::ranges::count_if(request, has_it) != 1) return std::nullopt;
  return std::ranges::find_if(request, has_it) - request.begin();
}

// Returns whether a node might take what the bridge refuses: the roster may be the stricter.
bool read_block(PoolCall& call, ledger::ParsedBlock parsed, const ledger::ChainParams& chain) {
  ledger::BlockPtr other_form;
  if (parsed.fault == BodyFault::wrong_witness_commitment) {
    parsed = ledger::parse_block(with_witness_nonce(parsed.refused));
  } else if (parsed.block && parsed.block->lacks_witnesses()) {
    other_form = ledger::parse_block(with_witness_nonce(parsed.block->bytes())).block;
    // Unless the roster says that BIP141 is still to come, it is more likely the pool's omission.
    if (other_form && chain.witness_time == ledger::kNoWitnessTime) other_form.swap(parsed.block);
  }
  if (parsed.fault == BodyFault::malformed) {
    call.refusal = call.error(RpcError::undecodable_block, "Block decode failed");
    return true;
  }
  if (const auto rejection = runner::screen(parsed, chain)) {
    call.refusal = call.result(in_standard_words(*rejection));
    return in_standard_words(*rejection) == *rejection;
  }
  call.block = std::move(parsed.block);
  call.other_form = std::move(other_form);
  return false;
}

// A call's members as they are written. Where a key comes twice the last counts, as in the parser.
struct Written {
  explicit Written(std::string_view call) : parts(rpc::parts_of(call)) {
    for (size_t i = 0; i < parts.size(); i += 2) keys.push_back(json::parse(parts[i]));
  }
  std::string_view value_of(std::string_view key) const {
    const auto last = std::ranges::find(keys.rbegin(), keys.rend(), key);
    return last == keys.rend() ? "null" : parts[2 * static_cast<size_t>(keys.rend() - last) - 1];
  }
  // Nodes differ in which of two methods they take, and some ignore the case of a key.
  // `params` replaces those that are written.
  std::string with_only(const std::string& method, std::string_view params = "") const {
    std::vector<std::string> members;
    for (size_t i = 0; i < keys.size(); ++i) {
      if (boost::iequals(keys[i], "method")) continue;
      const bool is_replaced = keys[i] == "params" && !params.empty();
      members.push_back(
          fmt::format("{}:{}", parts[2 * i], is_replaced ? params : parts[2 * i + 1]));
    }
    members.insert(members.begin(), R"("method":)" + text_of(method));
    return fmt::format("{{{}}}", fmt::join(members, ","));
  }

  std::vector<std::string_view> parts;
  std::vector<std::string> keys;
};

bool depends_on_tip(std::string_view method) {
  static constexpr std::array kStarts{"getbestblock",      "getblock",         "getchain",
                                      "getdeploymentinfo", "getdifficulty",    "getinfo",
                                      "getmininginfo",     "getnetworkhashps", "gettxout"};
  return std::ranges::any_of(kStarts, [&](const char* start) { return method.starts_with(start); });
}

// Of a caller's capabilities only this changes what it can mine on (BIP 22).
bool takes_only_whole_coinbase(const json& capabilities) {
  return std::ranges::count(capabilities, json("coinbasetxn")) > 0 &&
         std::ranges::count(capabilities, json("coinbasevalue")) == 0;
}

void read_template_terms(PoolCall& call, const json& params) {
  if (params.size() > 1) return;
  json terms = params.empty() ? json() : params.front();
  if (terms.is_null()) terms = json::object();
  if (!terms.is_object() || terms.value("mode", json("template")) != "template") return;
  if (const json& id = member(terms, "longpollid"); id.is_string()) call.long_poll = id;
  const bool is_whole = takes_only_whole_coinbase(member(terms, "capabilities"));
  for (const char* key : {"capabilities", "longpollid", "mode"}) terms.erase(key);
  if (is_whole) terms["capabilities"] = json::array({"coinbasetxn"});
  call.template_terms = text_of(terms);
}

// `text` is the call as it is written.
PoolCall read_call(const json& fields, std::string_view text, ComingBlock* lifted,
                   const ledger::ChainParams& chain) {
  PoolCall call;
  const Written written(fields.is_object() ? text : "");
  call.id = written.value_of("id");
  call.version_2 = member(fields, "jsonrpc") == "2.0";
  const json& method = member(fields, "method");
  if (method.is_string()) call.method = method;
  call.is_notification = call.version_2 && !call.method.empty() && !fields.contains("id");
  if (const auto hex = block_text(fields)) {
    ledger::ParsedBlock parsed =
        lifted != nullptr && hex == kPlaceholder
            ? lifted->parse(chain.witness_time)
            : ledger::parse_block(from_hex(*hex).value_or(Bytes{}), {}, chain.witness_time);
    if (read_block(call, std::move(parsed), chain)) {
      call.for_node = written.with_only(call.method);
    }
    const auto params =
        rpc::parts_of(fields["params"].is_array() ? written.value_of("params") : "");
    for (size_t i = 1; i < params.size(); ++i) call.more_params.append(",").append(params[i]);
  } else if (call.method.empty()) {
    call.refusal = call.error(RpcError::not_a_call, "A call must be an object with a method");
  } else {
    call.for_node = written.with_only(call.method);
    const json& params = member(fields, "params");
    call.asks_for_tip = call.method == "getbestblockhash" && params.empty();
    call.asks_for_height = call.method == "getblockcount" && params.empty();
    call.asks_for_info =
        params.empty() && (call.method == "getmininginfo" || call.method == "getblockchaininfo");
    if (call.method == "getblockhash" && params.size() == 1 && params.front().is_number_unsigned())
      call.asks_for_hash_at = params.front();
    // With parameters, bcoin's `getwork` gives the node a block.
    const bool gets_work = call.method == "getwork" && params.empty();
    call.gives_solution = call.method == "getwork" && !gets_work;
    call.only_waits = gets_work || call.method == "getworklp" || call.method.starts_with("waitfor");
    call.depends_on_tip = depends_on_tip(call.method) || gets_work;
    if (call.method == "getblocktemplate") read_template_terms(call, params);
    if (!call.long_poll.empty()) {
      json plain = params;
      plain.front().erase("longpollid");
      call.without_poll = written.with_only(call.method, text_of(plain));
    }
    if (call.method == "submitblock") {
      call.refusal = call.error(RpcError::usage, "submitblock takes the block as hexadecimal text");
    }
  }
  return call;
}

monitor::Response to_response(unsigned status, std::string body) {
  // ckpool reads the body as one line.
  if (!body.ends_with('\n')) body.push_back('\n');
  return {status, std::move(body), "application/json"};
}

}  // namespace

monitor::Response PoolCall::answer(const BlockStanding& standing) const {
  using Kind = NodeVerdict::Kind;
  const auto& [relays, node, is_duplicate, is_validated] = standing;
  if (standing.is_saved() || node.kind == Kind::accepted) {
    return result(is_duplicate ? json("duplicate") : json());
  }
  if (!is_validated && relays && relays->state == client::SubmitResult::State::rejected) {
    return result(in_standard_words(relays->reason));
  }
  if (!is_validated && node.kind == Kind::refused) return result(node.text);
  // Only in BIP 22's own words does this say that the block is valid.
  if (node.kind == Kind::known && node.text == "duplicate") return result(node.text);
  const bool was_known = node.kind == Kind::known && node.text != "inconclusive";
  return result(is_duplicate || was_known ? "duplicate-inconclusive" : "inconclusive");
}

monitor::Response PoolCall::result(const json& value) const {
  return closed(opening() + text_of(value));
}

std::string PoolCall::opening() const {
  return fmt::format(R"({{{},"id":{},"result":)", version_2 ? kVersion2 : R"("error":null)", id);
}

monitor::Response PoolCall::closed(std::string text) {
  return to_response(200, std::move(text += '}'));
}

monitor::Response PoolCall::error(RpcError code, std::string_view message) const {
  std::string body =
      fmt::format(R"({{"error":{},"id":{},{}}})", text_of({{"code", code}, {"message", message}}),
                  id, version_2 ? kVersion2 : R"("result":null)");
  const bool is_unreadable = code == RpcError::not_json || code == RpcError::not_a_call;
  const unsigned status = is_unreadable ? 400 : code == RpcError::no_such_method ? 404 : 500;
  return to_response(version_2 ? 200 : status, std::move(body));
}

// The JSON parser takes 13 ms over a 1.5 MB block, on its way to the relays, and each search of the
// text 0.15. So the body is first read with kPlaceholder for what looks like the block. That stands
// if it was one.
PoolRequest::PoolRequest(std::string_view body, const ledger::ChainParams& chain,
                         ComingBlock block) {
  block.read_on(body);
  if (const std::string_view lifted = block.text_in(body); !lifted.empty()) {
    const auto start = static_cast<size_t>(lifted.data() - body.data());
    const std::string rest = fmt::format("{}{}{}", body.substr(0, start), kPlaceholder,
                                         body.substr(start + lifted.size()));
    if (read(rest, &block, chain)) return;
  }
  read(body, nullptr, chain);
}

bool PoolRequest::read(std::string_view body, ComingBlock* lifted,
                       const ledger::ChainParams& chain) {
  calls.clear();
  is_batch = false;
  const auto refuse = [&](RpcError code, const std::string& message) {
    PoolCall& call = calls.emplace_back();
    call.refusal = call.error(code, message);
  };
  const std::optional<json> request = rpc::parse_json(body);
  const std::optional<size_t> holder = request ? holder_of_placeholder(*request) : std::nullopt;
  if (lifted != nullptr && !holder) return false;
  if (!request) {
    refuse(RpcError::not_json,
           fmt::format("The request must be JSON, with at most {} levels and {} values",
                       rpc::kMostJsonDepth, rpc::kMostJsonValues));
  } else if (!request->is_array()) {
    calls.push_back(read_call(*request, body, lifted, chain));
  } else if (request->empty() || request->size() > kMostCalls) {
    refuse(RpcError::not_a_call, fmt::format("A batch must have 1 to {} calls", kMostCalls));
  } else {
    is_batch = true;
    for (const std::string_view text : rpc::parts_of(body)) {
      calls.push_back(read_call(request->at(calls.size()), text, lifted, chain));
    }
  }
  return holder && *holder < calls.size() && calls[*holder].block != nullptr;
}

monitor::Response PoolRequest::join(std::vector<monitor::Response> answers) const {
  const auto is_unanswered = [&](size_t i) {
    return calls[i].is_notification && !is_denial(answers.at(i));
  };
  if (!is_batch && !is_unanswered(0))
    return to_response(answers.at(0).status, std::move(answers[0].body));
  std::string body;
  for (size_t i = 0; i < answers.size(); ++i) {
    if (is_unanswered(i)) continue;
    body += body.empty() ? '[' : ',';
    body.append(answers[i].body, 0, answers[i].body.find_last_not_of("\r\n") + 1);
  }
  return body.empty() ? monitor::Response{204} : to_response(200, std::move(body) + "]");
}

}  // namespace tessera::bridge
