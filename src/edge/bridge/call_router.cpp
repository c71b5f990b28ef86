#include "bridge/call_router.h"

#include <fmt/format.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "rpc/json_rpc.h"

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage,clang-analyzer-core.NullDereference)
namespace tessera::bridge {
namespace {

namespace asio = boost::asio;
using monitor::Response;

// No error is longer, and a result may be far too long to parse in passing.
constexpr size_t kMostErrorBytes = 1024;

bool is_starting(const Response& response) {
  if (response.body.size() > kMostErrorBytes) return false;
  const std::optional<rpc::Answer> answer = rpc::parse_answer(response.body);
  return answer && answer->error && answer->error->code == kWarmingUp;
}

}  // namespace

CallRouter::CallRouter(const asio::any_io_executor& executor, RpcNodes& nodes, Handover handover,
                       Handlers handlers)
    : nodes_(nodes),
      handover_(std::move(handover)),
      handlers_(std::move(handlers)),
      news_(executor, asio::steady_timer::time_point::max()) {}

void CallRouter::on_tip(const NewTip& tip) {
  handover_.on_tip(tip, monotonic_now());
  review();
}

void CallRouter::on_refused(const ledger::Hash& block) {
  handover_.on_refused(block);
  review();
}

void CallRouter::review() {
  if (has_miners_) {
    if (const auto ended = handover_.advance(nodes_.tips(), handlers_.is_fresh(), monotonic_now()))
      handlers_.on_loan_ended(*ended);
    nodes_.set_hurried(handover_.is_waiting());
  }
  news_.cancel();
}

std::optional<Response> CallRouter::lend(const PoolCall& call) {
  if (call.asks_for_tip) {
    if (const auto tip = handover_.lend_tip(monotonic_now())) return call.result(tip->hex());
  } else if (call.template_terms) {
    if (const auto fields = handover_.lend_template(*call.template_terms, monotonic_now()))
      return call.result(*fields);
  }
  return std::nullopt;
}

bool CallRouter::must_wait(Errand& errand) const {
  if (!has_miners_ || !errand.may_be_held || !handover_.is_waiting()) return false;
  errand.held_since = std::min(errand.held_since, monotonic_now());
  return monotonic_now() - errand.held_since < kLongestHold;
}

// If it is the caller who has cancelled, the next co_await throws.
asio::awaitable<void> CallRouter::await_news() {
  co_await news_.async_wait(asio::as_tuple(asio::use_awaitable));
}

// A long call for anything but work would start anew with each block, so it stays while it can.
asio::awaitable<void> CallRouter::await_better(const Errand& errand, const RpcNodes::Node& node) {
  const auto moves = [&] {
    return (errand.call.asks_for_work() || node.is_down()) && nodes_.is_outdone(node, errand.tried);
  };
  while (!moves() && !lend(errand.call)) co_await await_news();
}

asio::awaitable<CallRouter::Attempt> CallRouter::attempt(const PoolCall& call, const Ask& ask,
                                                         NodeRpc& node) {
  Attempt made{.failed = true};
  try {
    made.response = co_await ask(node);
  } catch (const rpc::NoAnswer& error) {
    made.response = call.refusal.value_or(
        call.error(RpcError::internal, fmt::format("The node did not answer: {}", error.what())));
    co_return made;
  }
  const unsigned status = made.response.status;
  const std::string& body = made.response.body;
  const size_t first = body.find_first_not_of(" \t\r\n");
  if (first != std::string::npos && body[first] == '{') {
    const bool is_work = call.asks_for_work();
    if (is_work) made.tip = glimpse_hash(body, call.asks_for_tip ? "result" : "previousblockhash");
    made.failed = is_work ? !made.tip : is_starting(made.response);
  } else if (status == 204) {  // A node answers a JSON-RPC 2.0 notification with nothing.
    made = {call.result(nullptr)};
  } else {
    made.response = call.error(RpcError::internal,
                               fmt::format("The node answered with HTTP status {}", status));
    if (status == 401) made.response.status = status;
  }
  co_return made;
}

// Nothing if the answer is to be had elsewhere meanwhile.
asio::awaitable<std::optional<CallRouter::Attempt>> CallRouter::attempt_until_better(
    const Errand& errand, const Ask& ask, RpcNodes::Node& node) {
  using asio::experimental::awaitable_operators::operator||;
  auto first = co_await (attempt(errand.call, ask, node.rpc) || await_better(errand, node));
  if (first.index() != 0) co_return std::nullopt;
  co_return std::get<0>(std::move(first));
}

void CallRouter::learn(const std::string& terms, std::string answer) {
  asio::post(news_.get_executor(), [this, terms, answer = std::move(answer)] {
    const std::optional<NodeTemplate> read = read_template(answer);
    if (!read) return;
    has_miners_ = true;
    handover_.on_template(terms, read->head, monotonic_now());
    review();
    handlers_.on_template(*read);
  });
}

asio::awaitable<Response> CallRouter::answer(const PoolCall& call, const Ask& ask) {
  // What was last seen may be from before a pause.
  if (has_miners_ && handover_.is_waiting()) review();
  const auto names = [&](const std::optional<ledger::Hash>& tip) {
    return tip && (call.long_poll == long_poll_id(*tip) ||
                   call.for_node.find(tip->hex()) != std::string::npos);
  };
  while (names(handover_.lent())) co_await await_news();

  if (!rpc::is_repeatable(call.method)) {
    Attempt only = co_await attempt(call, ask, nodes_.choose(false, {})->rpc);
    co_return std::move(only.response);
  }
  Errand errand{call, call.template_terms && call.long_poll.empty()};
  for (;;) {
    if (std::optional<Response> lent = lend(call)) co_return std::move(*lent);
    if (must_wait(errand)) {
      co_await await_news();
      continue;
    }
    RpcNodes::Node& node = *nodes_.choose(true, errand.tried);
    std::optional<Attempt> made = co_await attempt_until_better(errand, ask, node);
    if (!made) continue;
    if (made->failed) errand.tried.push_back(&node);
    if (made->failed && errand.tried.size() < nodes_.size()) continue;
    if (!made->tip) co_return std::move(made->response);
    nodes_.on_glimpse(node, *made->tip);
    if (!call.template_terms) co_return std::move(made->response);
    if (!has_miners_ || !handover_.is_outdated(*made->tip) ||
        errand.held_since <= monotonic_now() - kLongestHold) {
      learn(*call.template_terms, made->response.body);
      co_return std::move(made->response);
    }
    // The tip has come since the call left, or the node renews its template a moment after its tip.
    errand.may_be_held = true;
    errand.held_since = std::min(errand.held_since, monotonic_now());
    if (handover_.is_waiting()) continue;
    asio::steady_timer pause(news_.get_executor(), RpcNodes::kHurriedPeriod);
    co_await pause.async_wait(asio::use_awaitable);
  }
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage,clang-analyzer-core.NullDereference)
