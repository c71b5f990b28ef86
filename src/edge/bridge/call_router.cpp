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

// Bitcoin Core's codes and JSON-RPC's for a call with wrong parameters.
constexpr std::array<int64_t, 4> kAboutTheCall{-3, -8, -32600, -32602};

std::optional<int64_t> error_code(const Response& response) {
  if (response.body.size() > kMostErrorBytes) return std::nullopt;
  const std::optional<rpc::Answer> answer = rpc::parse_answer(response.body);
  return answer && answer->error ? std::optional(answer->error->code) : std::nullopt;
}

// A long poll's id and a proposed block have the hash backwards.
bool names(const PoolCall& call, const std::optional<ledger::Hash>& tip) {
  return tip && (call.for_node.find(tip->hex()) != std::string::npos ||
                 call.for_node.find(to_hex(tip->bytes)) != std::string::npos);
}

}  // namespace

CallRouter::CallRouter(const asio::any_io_executor& executor, RpcNodes& nodes, Handover handover,
                       bool has_pool, Handlers handlers)
    : nodes_(nodes),
      handover_(std::move(handover)),
      has_pool_(has_pool),
      handlers_(std::move(handlers)),
      news_(executor, asio::steady_timer::time_point::max()) {}

void CallRouter::on_restart() {
  reminder_.on_restart();
  if (has_pool_) std::ranges::for_each(nodes_, RpcNodes::ask_now);
}

void CallRouter::on_tip(const NewTip& tip, bool noticed) {
  handover_.on_tip(tip, monotonic_now());
  if (noticed) reminder_.on_notice(tip.hash);
  review();
}

void CallRouter::on_own_block(const ledger::Header& header) {
  handover_.on_own_block(header);
  review();
}

void CallRouter::on_refused(const ledger::Hash& block, bool by_all) {
  handover_.on_refused(block, by_all);
  review();
}

void CallRouter::review() {
  if (!has_pool_) return;
  if (const auto ended = handover_.advance(nodes_.tips(), handlers_.is_fresh(), monotonic_now())) {
    reminder_.on_loan_ended(ended->tip.hash);
    handlers_.on_loan_ended(*ended);
  }
  nodes_.set_hurried(handover_.is_waiting());
  const std::optional<NodeTip> best = nodes_.best_tip();
  if (best) best_tip_ = best->hash;
  if (!handover_.lent()) {
    const Reminder::Due due =
        reminder_.advance(best, best && handover_.is_behind(*best), monotonic_now());
    if (due != Reminder::Due::nothing) handlers_.remind(best_tip_, due);
  }
  news_.cancel();
}

// An id that is not known may be from before the bridge's start.
CallRouter::Errand CallRouter::errand_for(const PoolCall& call, const Ask& ask) const {
  Errand errand{.call = call, .ask = ask, .best_tip = best_tip_};
  if (call.long_poll.empty()) {
    errand.may_be_held = call.template_terms.has_value();
  } else {
    const auto known = std::ranges::find(poll_ids_, call.long_poll, &PollId::id);
    errand.poll = known != poll_ids_.end() ? *known : PollId{.tip = best_tip_};
  }
  return errand;
}

void CallRouter::update(Errand& errand) const {
  if (std::exchange(errand.best_tip, best_tip_) == best_tip_) return;
  if (errand.call.asks_for_work()) errand.tried.clear();
  if (errand.poll && errand.poll->tip != best_tip_) errand.poll.reset();
}

// Null if no node is left to try.
RpcNodes::Node* CallRouter::choose(Errand& errand) {
  update(errand);
  RpcNodes::Node* maker = errand.poll ? errand.poll->node : nullptr;
  const bool stays = maker != nullptr && std::ranges::count(errand.tried, maker) == 0 &&
                     !nodes_.is_outdone(*maker, errand.tried);
  return stays && !maker->is_down() ? maker : nodes_.choose(errand.tried);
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
  if (!errand.may_be_held || !handover_.is_waiting()) return false;
  errand.held_since = std::min(errand.held_since, monotonic_now());
  return monotonic_now() - errand.held_since < kLongestHold;
}

// If it is the caller who has cancelled, the next co_await throws.
asio::awaitable<void> CallRouter::await_news() {
  co_await news_.async_wait(asio::as_tuple(asio::use_awaitable));
}

// A long call for anything but work would start anew with each block, so it stays while it can.
// A long poll outlasts a better node's failure, so it tries that one again. It stays open
// meanwhile, since a node may keep a thread for a poll whose caller has gone.
asio::awaitable<void> CallRouter::await_better(Errand& errand, const RpcNodes::Node& node) {
  Instant again_at = monotonic_now() + RpcNodes::kWatchPeriod;
  while (!node.has_failed() || !nodes_.is_any_up()) {
    update(errand);
    if ((errand.call.asks_for_work() || node.is_down()) && nodes_.is_outdone(node, errand.tried))
      co_return;
    if (lend(errand.call)) co_return;
    RpcNodes::Node* best = nodes_.choose({});
    if (errand.poll && nodes_.is_outdone(node) && std::ranges::count(errand.tried, best) > 0 &&
        monotonic_now() >= again_at) {
      const Attempt again = co_await attempt(errand, *best);
      if (!again.failed) break;
      again_at = monotonic_now() + RpcNodes::kWatchPeriod;
    } else {
      co_await await_news();
    }
  }
  errand.tried.clear();  // The one that is up may have failed before.
}

asio::awaitable<CallRouter::Attempt> CallRouter::attempt(const Errand& errand,
                                                         RpcNodes::Node& node) {
  const PoolCall& call = errand.call;
  const std::string& text =
      errand.polls_at(node) || call.long_poll.empty() ? call.for_node : call.without_poll;
  Attempt made{.failed = true};
  try {
    made.response = co_await errand.ask(node.rpc, text);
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
    const std::optional<int64_t> code = error_code(made.response);
    made.failed = is_work ? !made.tip && std::ranges::count(kAboutTheCall, code.value_or(0)) == 0
                          : code == kWarmingUp;
    made.is_nodes = true;
  } else if (status == 204) {  // A node answers a JSON-RPC 2.0 notification with nothing.
    made = {call.result(nullptr)};
  } else {
    made.response = call.error(RpcError::internal,
                               fmt::format("The node answered with HTTP status {}", status));
    if (status == 401) made.response.status = status;
  }
  co_return made;
}

asio::awaitable<CallRouter::Attempt> CallRouter::end_poll(Errand& errand, RpcNodes::Node& node) {
  for (update(errand); errand.poll; update(errand)) co_await await_news();
  co_return co_await attempt(errand, node);
}

// The poll stays open beside the call that ends it, since the node may be answering it just then.
asio::awaitable<CallRouter::Attempt> CallRouter::attempt_or_end_poll(Errand& errand,
                                                                     RpcNodes::Node& node) {
  if (!errand.polls_at(node)) co_return co_await attempt(errand, node);
  using asio::experimental::awaitable_operators::operator||;
  auto first = co_await (attempt(errand, node) || end_poll(errand, node));
  co_return std::visit([](Attempt& made) { return std::move(made); }, first);
}

// Nothing if the answer is to be had elsewhere meanwhile.
asio::awaitable<std::optional<CallRouter::Attempt>> CallRouter::attempt_until_better(
    Errand& errand, RpcNodes::Node& node) {
  using asio::experimental::awaitable_operators::operator||;
  auto first = co_await (attempt_or_end_poll(errand, node) || await_better(errand, node));
  if (first.index() != 0) co_return std::nullopt;
  co_return std::get<0>(std::move(first));
}

void CallRouter::learn(const std::string& terms, RpcNodes::Node& node, std::string answer) {
  asio::post(news_.get_executor(), [this, terms, &node, answer = std::move(answer)] {
    const std::optional<NodeTemplate> read = read_template(answer);
    if (!read) return;
    const TemplateHead& head = read->head;
    if (const auto id = head.fields.find("longpollid"); id != head.fields.end() && id->is_string())
      poll_ids_.push_front({id->get<std::string>(), &node, head.parent});
    handover_.on_template(terms, head, monotonic_now());
    reminder_.on_template({head.parent, head.height - 1});
    review();
    handlers_.on_template(*read);
  });
}

asio::awaitable<Response> CallRouter::answer(const PoolCall& call, const Ask& ask) {
  // What was last seen may be from before a pause.
  if (handover_.is_waiting()) review();
  Errand errand = errand_for(call, ask);
  while (names(call, handover_.lent())) co_await await_news();
  if (rpc::is_repeatable(call.method)) co_return co_await route(errand);
  Attempt only = co_await attempt(errand, nodes_.choose_only());
  co_return std::move(only.response);
}

asio::awaitable<Response> CallRouter::route(Errand& errand) {
  const PoolCall& call = errand.call;
  Attempt failure;  // The answer, if no node does better.
  const Instant overdue = call.long_poll.empty() ? monotonic_now() + kLongestHold : kNever;
  for (;;) {
    if (std::optional<Response> lent = lend(call)) co_return std::move(*lent);
    if (must_wait(errand)) {
      co_await await_news();
      continue;
    }
    RpcNodes::Node* node = choose(errand);
    if (node == nullptr) {
      if (call.template_terms) reminder_.on_failure();
      co_return std::move(failure.response);
    }
    std::optional<Attempt> made = co_await attempt_until_better(errand, *node);
    if (!made) continue;
    if (made->failed) {
      errand.tried.push_back(node);
      if (call.template_terms) RpcNodes::ask_now(*node);
      if (!failure.is_nodes) failure = std::move(*made);
      continue;
    }
    if (!made->tip) co_return std::move(made->response);
    nodes_.on_glimpse(*node, *made->tip);
    if (!call.template_terms) co_return std::move(made->response);
    if (!handover_.is_outdated(*made->tip) || errand.held_since <= monotonic_now() - kLongestHold) {
      if (monotonic_now() > overdue) reminder_.on_overdue(*made->tip);
      learn(*call.template_terms, *node, made->response.body);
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
