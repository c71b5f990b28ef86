#include "bridge/node_rpc.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>

#include "rpc/credentials.h"
#include "rpc/json.h"

namespace tessera::bridge {
namespace {

namespace asio = boost::asio;

constexpr unsigned kTooLarge = 413;
// Bitcoin Core's codes for a block that cannot be decoded, or is rejected. Its -25 says that the
// node itself has failed.
constexpr std::array<int64_t, 2> kAboutTheBlock{-22, -26};
// btcd gives any error as a rejection, the system's and its database's too.
constexpr std::array kOwnFailures{
    "no space left",       "quota exceeded",         "input/output error", "read-only file system",
    "too many open files", "cannot allocate memory", "database",           "leveldb"};
// Bitcoin Core's code, and bcoin's.
constexpr std::array<int64_t, 2> kNotFound{-5, -1};
constexpr size_t kMostReasonBytes = 200;
// bcoin takes 20 ms over so many, and a block may be waiting behind them.
constexpr size_t kBatchCalls = 100;

// Bitcoin Core gives BIP 22's words. bcoin and btcd put "rejected: " before theirs.
NodeVerdict::Kind kind_of(std::string_view text) {
  constexpr std::string_view kPrefix = "rejected: ";
  if (text.starts_with(kPrefix)) text.remove_prefix(kPrefix.size());
  if (text == "prev-blk-not-found" || text == "bad-prevblk" ||
      text.starts_with("already have block (orphan)")) {
    return NodeVerdict::Kind::orphan;
  }
  if (text == "duplicate" || text == "inconclusive" || text == "duplicate-inconclusive" ||
      text.starts_with("already have block")) {
    return NodeVerdict::Kind::known;
  }
  const auto is_said = [&](const char* words) { return boost::icontains(text, words); };
  return std::ranges::any_of(kOwnFailures, is_said) ? NodeVerdict::Kind::failed
                                                    : NodeVerdict::Kind::refused;
}

// Bitcoin Core counts no transactions in a block that it has never had. It needs none of those that
// are on its chain, below a snapshot.
bool is_bare(const nlohmann::json& header) {
  return header.value("nTx", nlohmann::json()) == 0 &&
         header.value("confirmations", nlohmann::json()) == -1;
}

std::string_view text_in(const rpc::Answer& answer) {
  return answer.result.is_string() ? answer.result.get<std::string_view>() : "";
}

std::string quoted(const ledger::Hash& block) { return fmt::format("{:?}", block.hex()); }

std::string call_text(const char* method, std::string_view params, size_t id = 1) {
  return fmt::format(R"({{"id":{},"method":"{}","params":[{}]}})", id, method, params);
}

// Each answer's id is its place in `results`. Returns whether it is a batch's answer.
bool read_batch(std::string_view body, std::vector<nlohmann::json>& results) {
  nlohmann::json answers = rpc::parse_json(body).value_or(nullptr);
  if (!answers.is_array()) return false;
  for (nlohmann::json& answer : answers) {
    const nlohmann::json& id = member(answer, "id");
    if (id.is_number_unsigned() && id < results.size()) {
      nlohmann::json& result = results[id.get<size_t>()];
      result = std::move(answer["result"]);
    }
  }
  return true;
}

}  // namespace

std::optional<ledger::Amount> amount_in(const nlohmann::json& coins) {
  if (!coins.is_number()) return std::nullopt;
  // Whole coins are taken off first, so that the product is exact to well within a unit.
  double whole = 0;
  const double fraction = std::modf(coins.get<double>(), &whole);
  constexpr ledger::Amount kMostCoins = ledger::kMaxMoney / ledger::kCoin;
  if (std::abs(whole) > kMostCoins) return std::nullopt;
  return std::llround(whole) * ledger::kCoin + std::llround(fraction * ledger::kCoin);
}

ledger::TxPtr transaction_in(const nlohmann::json& text) {
  if (!text.is_string()) return nullptr;
  return ledger::parse_transaction(from_hex(text.get<std::string_view>()).value_or(Bytes{}));
}

const nlohmann::json& member(const nlohmann::json& object, const char* key) {
  static const nlohmann::json kNone;
  return object.contains(key) ? object[key] : kNone;
}

NodeVerdict NodeVerdict::of(const monitor::Response& response) {
  const auto answer = rpc::parse_answer(response.body);
  if (!answer) {
    return {response.status == kTooLarge ? Kind::failed : Kind::no_answer,
            fmt::format("HTTP status {}", response.status)};
  }
  if (const auto& error = answer->error) {
    const Kind kind =
        std::ranges::count(kAboutTheBlock, error->code) > 0 ? Kind::refused : Kind::failed;
    return {error->code == kWarmingUp ? Kind::no_answer : kind,
            error->message.substr(0, kMostReasonBytes)};
  }
  if (answer->result.is_null()) return {Kind::accepted};
  if (!answer->result.is_string())
    return {Kind::failed, answer->result.dump().substr(0, kMostReasonBytes)};
  const std::string_view text = text_in(*answer);
  return {kind_of(text), std::string(text.substr(0, kMostReasonBytes))};
}

NodeRpc::NodeRpc(rpc::Url url, std::filesystem::path credentials)
    : url_(std::move(url)),
      credentials_(std::move(credentials)),
      client_(url_.server, rpc::kMostAnswerBytes) {
  if (credentials_.empty()) return;
  authorization_ = rpc::read_cookie(credentials_).value_or("");
  if (authorization_.empty()) {
    spdlog::warn("{} is not there; it is read when the node has written it", credentials_.string());
  }
}

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
asio::awaitable<monitor::Response> NodeRpc::pass_on(monitor::Request request, Duration timeout) {
  if (request.authorization.empty() && !credentials_.empty())
    co_return monitor::Response{kUnauthorized};
  co_return co_await post(request, timeout);
}

asio::awaitable<monitor::Response> NodeRpc::post(monitor::Request& request, Duration timeout) {
  request.method = "POST";
  if (request.target.empty()) request.target = url_.target;
  try {
    co_return co_await client_.ask(request, timeout);
  } catch (const boost::system::system_error& error) {
    if (error.code() == asio::error::operation_aborted) throw;  // The caller has given up.
    throw rpc::NoAnswer(error.code().message());
  }
}

asio::awaitable<monitor::Response> NodeRpc::call(monitor::Request request, Duration timeout) {
  try {
    request.authorization = authorization_;
    monitor::Response response = co_await post(request, timeout);
    if (response.status == kUnauthorized && !credentials_.empty()) {
      // A node writes a new cookie file whenever it starts.
      request.authorization = authorization_ = rpc::read_authorization(credentials_);
      response = co_await post(request, timeout);
    }
    if (response.status == kUnauthorized) throw rpc::NoAnswer("it refuses --node-rpc-credentials");
    failure_.clear();
    co_return response;
  } catch (const boost::system::system_error&) {
    throw;
  } catch (const std::runtime_error& error) {
    failure_ = error.what();
    throw rpc::NoAnswer(failure_);
  }
}

asio::awaitable<NodeVerdict> NodeRpc::submit(ledger::BlockPtr block, std::string more_params,
                                             Duration timeout) {
  monitor::Request request{.repeatable = true};
  request.body = rpc::submission_of(block->bytes(), more_params);
  NodeVerdict verdict;
  try {
    verdict = NodeVerdict::of(co_await call(std::move(request), timeout));
  } catch (const rpc::NoAnswer& error) {
    verdict.text = error.what();
  }
  co_return verdict;
}

asio::awaitable<std::optional<unsigned>> NodeRpc::status_for(std::string authorization,
                                                             Duration timeout) {
  monitor::Request request{.repeatable = true};
  request.body = call_text("getbestblockhash", "[]");
  request.authorization = std::move(authorization);
  try {
    const monitor::Response response = co_await pass_on(std::move(request), timeout);
    co_return response.status;
  } catch (const rpc::NoAnswer&) {
    co_return std::nullopt;
  }
}

asio::awaitable<std::string> NodeRpc::body_for(std::string text, Duration timeout) {
  monitor::Request request{.repeatable = true};
  request.body = std::move(text);
  try {
    monitor::Response response = co_await call(std::move(request), timeout);
    co_return std::move(response.body);
  } catch (const rpc::NoAnswer& error) {
    spdlog::debug("the node at {} did not answer: {}", name(), error.what());
    co_return std::string();
  }
}

asio::awaitable<rpc::Answer> NodeRpc::look_up(const char* method, std::string params,
                                              Duration timeout) {
  const std::string body = co_await answer_to(method, params, timeout);
  co_return rpc::parse_answer(body).value_or(rpc::Answer{});
}

asio::awaitable<std::string> NodeRpc::answer_to(const char* method, std::string_view params,
                                                Duration timeout) {
  return body_for(call_text(method, params), timeout);
}

asio::awaitable<std::vector<nlohmann::json>> NodeRpc::look_up_each(const char* method,
                                                                   std::vector<std::string> params,
                                                                   Duration timeout) {
  std::vector<nlohmann::json> results(params.size());
  for (size_t first = 0; first < params.size(); first += kBatchCalls) {
    const size_t end = std::min(first + kBatchCalls, params.size());
    std::string batch;
    for (size_t i = first; i < end; ++i)
      batch.append(i == first ? "[" : ",").append(call_text(method, params[i], i));
    const std::string body = co_await body_for(batch + "]", timeout);
    if (read_batch(body, results)) continue;
    // Its answer may have been too large, and not every server takes a batch.
    for (size_t i = first; i < end; ++i) {
      rpc::Answer answer = co_await look_up(method, params[i], timeout);
      if (!failure_.empty()) co_return results;
      results[i] = std::move(answer.result);
    }
  }
  co_return results;
}

asio::awaitable<std::optional<bool>> NodeRpc::has_block(ledger::Hash block, Duration timeout) {
  const rpc::Answer answer = co_await look_up("getblockheader", quoted(block), timeout);
  if (answer.result.contains("height")) co_return !is_bare(answer.result);
  if (answer.error && std::ranges::count(kNotFound, answer.error->code) > 0) co_return false;
  co_return std::nullopt;
}

asio::awaitable<Bytes> NodeRpc::bytes_of_block(ledger::Hash block, Duration timeout) {
  const rpc::Answer answer = co_await look_up("getblock", quoted(block) + ",0", timeout);
  co_return from_hex(text_in(answer)).value_or(Bytes{});
}

asio::awaitable<std::optional<ledger::Hash>> NodeRpc::hash_at(ledger::Height height,
                                                              Duration timeout) {
  const rpc::Answer answer = co_await look_up("getblockhash", std::to_string(height), timeout);
  co_return ledger::Hash::from_hex(text_in(answer));
}

asio::awaitable<std::optional<ledger::Hash>> NodeRpc::best_block(Duration timeout) {
  const rpc::Answer answer = co_await look_up("getbestblockhash", "", timeout);
  co_return ledger::Hash::from_hex(text_in(answer));
}

asio::awaitable<std::optional<ledger::Height>> NodeRpc::height_of(ledger::Hash block,
                                                                  Duration timeout) {
  const rpc::Answer answer = co_await look_up("getblockheader", quoted(block), timeout);
  const auto height = answer.result.find("height");
  if (height == answer.result.end() || !height->is_number_unsigned()) co_return std::nullopt;
  co_return height->get<ledger::Height>();
}

asio::awaitable<std::optional<ledger::Work>> NodeRpc::work_of(ledger::Hash block,
                                                              Duration timeout) {
  const rpc::Answer answer = co_await look_up("getblockheader", quoted(block), timeout);
  const auto work = answer.result.find("chainwork");
  if (work == answer.result.end() || !work->is_string()) co_return std::nullopt;
  co_return ledger::Work::from_hex(work->get<std::string_view>());
}
// NOLINTEND(clang-analyzer-core.CallAndMessage)

}  // namespace tessera::bridge
