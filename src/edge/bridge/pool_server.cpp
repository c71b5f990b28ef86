#include "bridge/pool_server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/post.hpp>

#include "base/error.h"
#include "rpc/credentials.h"

namespace tessera::bridge {
namespace {

namespace asio = boost::asio;
using monitor::Response;

// They tell only what the node tells its peers, and at most choose between tips of equal work.
bool is_for_mining(std::string_view method) {
  static constexpr std::array kMethods{
      "decoderawtransaction", "decodescript",       "getbestblockhash",  "getblock",
      "getblockchaininfo",    "getblockcount",      "getblockhash",      "getblockheader",
      "getblocktemplate",     "getconnectioncount", "getdifficulty",     "getmininginfo",
      "getnetworkhashps",     "getnetworkinfo",     "getrawtransaction", "preciousblock",
      "validateaddress"};
  return std::ranges::count(kMethods, method) > 0;
}

monitor::ServerLimits limits_for(const ledger::ChainParams& chain, const wire::Endpoint& address,
                                 const std::filesystem::path& credentials) {
  if (credentials.empty() && !is_loopback(address)) {
    throw InputError("--rpc {} is open to other hosts, so it needs --rpc-credentials",
                     to_string(address));
  }
  constexpr size_t kEnvelopeBytes = 65'536;
  return {2 * size_t{chain.max_block_bytes} + kEnvelopeBytes, PoolServer::kLongestCall,
          credentials.empty() ? "" : rpc::read_authorization(credentials)};
}

Response too_busy(const PoolCall& call) {
  return call.error(RpcError::internal, "The bridge has too many calls under way");
}

}  // namespace

// One request, until it is answered and the node has had its calls.
struct PoolServer::Exchange {
  PoolRequest request;
  monitor::Request head;  // The body is empty.
  monitor::Reply reply;
  asio::steady_timer deadline;
  Quota::Share share;
  // What each call would be answered now.
  std::vector<Response> answers;
  size_t open_tasks = 1;

  bool has_block() const {
    return std::ranges::any_of(request.calls, [](auto& call) { return call.block != nullptr; });
  }
  void end_task() {
    if (--open_tasks == 0) answer();
  }
  void answer() {
    if (reply) std::exchange(reply, nullptr)(request.join(answers));
    deadline.cancel();
  }
};

PoolServer::PoolServer(asio::io_context& io, Coordinator& coordinator,
                       const wire::Endpoint& address, const std::filesystem::path& credentials)
    : io_(io),
      coordinator_(coordinator),
      node_(coordinator.node_rpc()),
      chain_(coordinator.params()),
      has_password_(!credentials.empty()),
      server_(address, std::bind_front(&PoolServer::receive, this),
              limits_for(chain_, address, credentials)) {}

// On the server's thread, so that parsing delays no node.
void PoolServer::receive(monitor::Request request, monitor::Reply reply) {
  const std::string body = std::exchange(request.body, {});
  auto exchange = std::make_shared<Exchange>(Exchange{PoolRequest(body, chain_), std::move(request),
                                                      std::move(reply), asio::steady_timer(io_)});
  Quota& quota = exchange->has_block() ? block_requests_ : other_requests_;
  if (!quota.has_room()) {
    for (const PoolCall& call : exchange->request.calls)
      exchange->answers.push_back(too_busy(call));
    return exchange->answer();
  }
  exchange->share = quota.take(body.size());
  asio::post(io_, [this, exchange = std::move(exchange)] { start(exchange); });
}

void PoolServer::start(const std::shared_ptr<Exchange>& exchange) {
  const std::vector<PoolCall>& calls = exchange->request.calls;
  for (const PoolCall& call : calls) {
    exchange->answers.push_back(call.refusal.value_or(
        node_ != nullptr ? call.error(RpcError::internal, "The node did not answer in time")
                         : call.error(RpcError::no_such_method,
                                      "Method not found: without --node-rpc, the bridge takes only "
                                      "submitblock")));
    if (call.block) submit(exchange, exchange->answers.size() - 1);
  }
  if (exchange->has_block()) {
    exchange->deadline.expires_after(kAnswerWithin);
    exchange->deadline.async_wait([exchange](auto) { exchange->answer(); });
  }
  if (node_ == nullptr) return exchange->end_task();
  co_spawn(io_, ask_node(exchange), asio::detached);
}

void PoolServer::submit(const std::shared_ptr<Exchange>& exchange, size_t call) {
  const PoolCall& asked = exchange->request.calls[call];
  const ledger::Hash& hash = asked.block->hash();
  if (!under_way_.contains(hash)) {
    if (!submitted_.has_room()) {
      exchange->answers[call] = too_busy(asked);
      return;
    }
    coordinator_.submit(asked.block, "pool software",
                        [this, share = submitted_.take(asked.block->bytes().size())](
                            const client::SubmitResult& result) { on_submitted(result); });
  }
  const bool is_duplicate =
      coordinator_.chain().find(hash) != nullptr || std::ranges::count(saved_, hash) > 0;
  std::vector<Waiter>& waiters = under_way_[hash];
  std::erase_if(waiters, [](const Waiter& waiter) { return waiter.exchange.expired(); });
  waiters.push_back({exchange, call, is_duplicate});
  exchange->answers[call] = asked.answer({}, is_duplicate);
  ++exchange->open_tasks;
}

void PoolServer::on_submitted(const client::SubmitResult& result) {
  if (result.state == client::SubmitResult::State::saved) saved_.push_back(result.block);
  const auto ended = under_way_.extract(result.block);
  for (const Waiter& waiter : ended.mapped()) {
    const auto exchange = waiter.exchange.lock();
    if (!exchange) continue;
    exchange->answers[waiter.call] =
        exchange->request.calls[waiter.call].answer(result, waiter.is_duplicate);
    exchange->end_task();
  }
}

// A pool asks for a new template as soon as it has its answer, so that waits for the node too.
asio::awaitable<void> PoolServer::ask_node(std::shared_ptr<Exchange> exchange) {
  size_t answer_bytes = 0;
  for (size_t i = 0; i < exchange->answers.size(); ++i) {
    const PoolCall& call = exchange->request.calls[i];
    Response& answer = exchange->answers[i];
    if (call.block) co_await node_->submit_now(call.block);
    if (call.for_node.empty()) continue;
    if (answer_bytes > NodeRpc::kMostAnswerBytes) {
      answer = call.error(RpcError::internal, "The answers to this batch are too large");
      continue;
    }
    try {
      answer = co_await pass_on(*exchange, call);
      answer_bytes += answer.body.size();
    } catch (const boost::system::system_error& error) {
      answer = call.error(RpcError::internal, "The node did not answer: " + error.code().message());
    } catch (const std::runtime_error& error) {
      answer =
          call.error(RpcError::internal, fmt::format("The node did not answer: {}", error.what()));
    }
  }
  exchange->end_task();
}

asio::awaitable<Response> PoolServer::pass_on(const Exchange& exchange, const PoolCall& call) {
  monitor::Request request = exchange.head;
  request.body = call.for_node;
  const Duration timeout = exchange.has_block() ? NodeRpc::kSubmitTime : kLongestCall;
  const bool as_bridge = has_password_ || is_for_mining(call.method);
  // A path names a wallet.
  if (request.target == "/" || (as_bridge && !has_password_)) request.target.clear();
  auto asked = as_bridge ? node_->call(std::move(request), timeout)
                         : node_->pass_on(std::move(request), timeout);
  Response response = co_await std::move(asked);
  const size_t first = response.body.find_first_not_of(" \t\r\n");
  if (first != std::string::npos && response.body[first] == '{') co_return response;
  // A node answers a JSON-RPC 2.0 notification with nothing.
  if (response.status == 204) co_return call.result(nullptr);
  Response failure = call.error(
      RpcError::internal, fmt::format("The node answered with HTTP status {}", response.status));
  if (response.status == 401) failure.status = response.status;
  co_return failure;
}

}  // namespace tessera::bridge
