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
using nlohmann::json;

// No error is longer, and a result may be far too long to parse in passing.
constexpr size_t kMostErrorBytes = 1024;

// A template costs a node up to a second, and an old one may have outdated version bits.
constexpr Duration kModelLife = 60s;
constexpr Duration kRehearsalPause = 5s;
// As ckpool, DATUM and public-pool make them.
constexpr std::string_view kUsualCalls =
    R"([{"id":1,"method":"getblocktemplate","params":[{"rules":["segwit"],)"
    R"("capabilities":["coinbasetxn","workid","coinbase/append"]}]},)"
    R"({"id":1,"method":"getblocktemplate","params":[{"rules":["segwit"]}]},)"
    R"({"id":1,"method":"getmininginfo","params":[]}])";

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
                       TemplateFiller filler, Herald herald, bool has_pool, Handlers handlers)
    : nodes_(nodes),
      handover_(std::move(handover)),
      passwords_(executor, std::bind_front(&Handover::on_denied, &handover_)),
      filler_(std::move(filler)),
      herald_(std::move(herald)),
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

void CallRouter::on_own_block(const ledger::BlockPtr& block) {
  handover_.on_own_block(block->header());
  filler_.on_own_block(block);
  review();
}

void CallRouter::on_refused(const ledger::Hash& block, bool by_all) {
  handover_.on_refused(block, by_all);
  review();
}

void CallRouter::review() {
  if (!has_pool_) return;
  const bool is_fresh = handlers_.is_fresh();
  if (is_fresh) first_fresh_ = std::min(first_fresh_, monotonic_now());
  if (const auto ended = handover_.advance(nodes_.tips(), is_fresh, monotonic_now())) {
    reminder_.on_loan_ended(ended->tip.hash);
    handlers_.on_loan_ended(*ended);
  }
  nodes_.set_hurried(handover_.is_waiting() || lacks_ranks());
  const std::optional<NodeTip> best = nodes_.best_tip();
  if (best) best_tip_ = best->hash;
  const bool is_behind = best && handover_.is_behind(*best);
  herald_.advance(handover_.lent() ? Reminder::Due::nothing
                                   : reminder_.advance(best, is_behind, monotonic_now()));
  news_.cancel();
}

void CallRouter::update(Errand& errand) const {
  if (std::exchange(errand.best_tip, best_tip_) != best_tip_ && errand.call.depends_on_tip)
    errand.tried.clear();
}

std::optional<json> CallRouter::lend(const PoolCall& call, const Caller& caller) {
  const Instant now = monotonic_now();
  if (call.template_terms) return handover_.lend_template(caller.id, *call.template_terms, now);
  if (call.asks_for_info) return handover_.lend_info(caller.id, call.method, now);
  if (!call.tells_tip() && !call.asks_for_hash_at) return std::nullopt;
  const std::optional<NodeTip> tip = handover_.lend_tip(caller.id, now);
  if (!tip || tip->height != call.asks_for_hash_at.value_or(tip->height)) return std::nullopt;
  return std::optional<json>(std::in_place,
                             call.asks_for_height ? json(tip->height) : json(tip->hash.hex()));
}

// One node's password must not open another's mempool.
const NodeRpc& CallRouter::source_for(const Caller& caller) {
  const NodeRpc* own = passwords_.node_of(caller.id);
  return own != nullptr ? *own : nodes_.choose_only().rpc;
}

// Until the relays have named their tip, a node on an invalid branch looks like the best.
bool CallRouter::lacks_ranks() const {
  return nodes_.size() > 1 && monotonic_now() < started_ + Handover::kTimeForRelays &&
         !nodes_.are_ranked_since(first_fresh_);
}

bool CallRouter::has_patience(Errand& errand) const {
  const Instant now = monotonic_now();
  errand.held_since = std::min(errand.held_since, now);
  return now - errand.held_since < (handover_.lends() ? Handover::kTimeForNode : kLongestHold);
}

// A later loan than the one that it came in keeps no template back: a pool needs one to be lent
// any.
bool CallRouter::must_wait(Errand& errand) const {
  if (!errand.call.depends_on_tip) return false;
  if (lacks_ranks()) return true;
  return handover_.is_waiting() &&
         (has_patience(errand) || (handover_.lent() && !errand.call.template_terms));
}

// If it is the caller who has cancelled, the next co_await throws.
asio::awaitable<void> CallRouter::await_news() {
  co_await news_.async_wait(asio::as_tuple(asio::use_awaitable));
}

asio::awaitable<std::optional<Response>> CallRouter::answer_on_loan(const PoolCall& call,
                                                                    const Caller& caller) {
  if (!lend(call, caller)) co_return std::nullopt;
  const Instant until = monotonic_now() + kTimeForBody;
  co_await passwords_.confirm(caller.id);
  std::optional<json> result = lend(call, caller);
  if (!call.template_terms) co_return result ? std::optional(call.result(*result)) : std::nullopt;
  for (; result && monotonic_now() < until &&
         filler_.awaits_body(source_for(caller), handover_.lent_tip());
       result = lend(call, caller))
    co_await await_news();
  if (!result) co_return std::nullopt;
  const NewTip& tip = handover_.lent_tip();
  const ledger::Amount reward = result->at("coinbasevalue");
  auto [text, fees] = filler_.fill(std::move(*result), source_for(caller), tip, call.opening());
  handlers_.on_lent({tip.hash, *call.template_terms, reward, fees});
  co_return PoolCall::closed(std::move(text));
}

// A long call for anything but work would start anew with each block, so it stays while it can.
asio::awaitable<void> CallRouter::await_better(Errand& errand, const RpcNodes::Node& node) {
  while (!node.has_failed() || !nodes_.is_any_up()) {
    update(errand);
    if ((errand.call.asks_for_work() || node.is_down()) && nodes_.is_outdone(node, errand.tried))
      co_return;
    if (lend(errand.call, errand.caller)) co_return;
    co_await await_news();
  }
  errand.tried.clear();  // The one that is up may have failed before.
}

asio::awaitable<CallRouter::Attempt> CallRouter::attempt(const PoolCall& call, const Caller& caller,
                                                         RpcNodes::Node& node,
                                                         const std::string& text) {
  Attempt made{.failed = true};
  try {
    made.response = co_await caller.ask(node.rpc, text);
  } catch (const rpc::NoAnswer& error) {
    made.response = call.refusal.value_or(
        call.error(RpcError::internal, fmt::format("The node did not answer: {}", error.what())));
    co_return made;
  }
  const unsigned status = made.response.status;
  const bool is_denied = is_denial(made.response);
  const std::string& body = made.response.body;
  const size_t first = body.find_first_not_of(" \t\r\n");
  if (!is_denied && first != std::string::npos && body[first] == '{') {
    const bool is_work = call.asks_for_work();
    if (is_work) made.tip = glimpse_hash(body, call.asks_for_tip ? "result" : "previousblockhash");
    const std::optional<int64_t> code = error_code(made.response);
    made.failed = is_work ? !made.tip && std::ranges::count(kAboutTheCall, code.value_or(0)) == 0
                          : code == kWarmingUp;
    made.node = &node;
    if (made.tip) nodes_.on_glimpse(node, *made.tip);
  } else if (status == 204) {  // A node answers a JSON-RPC 2.0 notification with nothing.
    made = {call.result(nullptr)};
  } else {
    made.response = call.error(RpcError::internal,
                               fmt::format("The node answered with HTTP status {}", status));
    if (is_denied) made.response.status = status;
  }
  co_return made;
}

asio::awaitable<CallRouter::Attempt> CallRouter::route(const PoolCall& call, const Caller& caller) {
  using asio::experimental::awaitable_operators::operator||;
  Errand errand{.call = call, .caller = caller, .best_tip = best_tip_};
  const std::string& text = call.long_poll.empty() ? call.for_node : call.without_poll;
  Attempt failure;  // The answer, if no node does better.
  for (;;) {
    std::optional<Response> lent = co_await answer_on_loan(call, caller);
    if (lent) co_return Attempt{std::move(*lent)};
    if (must_wait(errand)) {
      co_await await_news();
      continue;
    }
    update(errand);
    RpcNodes::Node* node = nodes_.choose(errand.tried);
    if (node == nullptr) co_return failure;
    const NodeTip known = node->tip();
    const bool is_behind = handover_.is_behind(known);
    auto first = co_await (attempt(call, caller, *node, text) || await_better(errand, *node));
    if (first.index() != 0) continue;
    Attempt& made = std::get<0>(first);
    if (made.failed) {
      errand.tried.push_back(node);
      if (call.template_terms && !is_denial(made.response)) RpcNodes::ask_now(*node);
      if (failure.node == nullptr) failure = std::move(made);
      continue;
    }
    const bool is_outdated =
        call.template_terms ? made.tip && handover_.is_outdated(*made.tip)
                            : handover_.lends() && call.tells_tip() &&
                                  (handover_.is_waiting() || handover_.is_outdated(known.hash));
    if (!is_outdated || !has_patience(errand)) {
      if (call.depends_on_tip && !call.template_terms && is_behind) reminder_.on_outdated(known);
      co_return std::move(made);
    }
    // The tip has come since the call left, the node renews its template a moment after its tip, or
    // the node that had the tip has failed.
    if (handover_.is_waiting()) continue;
    asio::steady_timer pause(news_.get_executor(), RpcNodes::kHurriedPeriod);
    co_await pause.async_wait(asio::use_awaitable);
  }
}

bool CallRouter::may_be_over(const Poll& poll) {
  return poll.from.node == nullptr || poll.from.tip != best_tip_ ||
         nodes_.is_outdone(*poll.from.node) || lend(poll.call, poll.caller);
}

// With no time limit it runs beside route(), which sees to a loan itself.
asio::awaitable<void> CallRouter::await_change(const Poll& poll, Instant until) {
  const auto state = [&] { return std::pair(best_tip_, poll.from.node); };
  for (const auto before = state(); state() == before && monotonic_now() < until &&
                                    (until == kNever || !lend(poll.call, poll.caller));)
    co_await await_news();
}

// It stays open while the watch asks: the node may be answering it just then, and may keep a thread
// for a poll whose caller has gone.
asio::awaitable<CallRouter::Attempt> CallRouter::keep_open(Poll& poll) {
  while (!poll.may_open) co_await await_news();
  Attempt made = co_await attempt(poll.call, poll.caller, *poll.from.node, poll.call.for_node);
  if (!made.failed && !(made.tip && handover_.is_outdated(*made.tip))) co_return made;
  poll.from.node = nullptr;
  news_.cancel();
  for (;;) co_await await_news();
}

asio::awaitable<CallRouter::Attempt> CallRouter::watch(Poll& poll) {
  using asio::experimental::awaitable_operators::operator||;
  for (;;) {
    Instant again_at = kLongAgo;
    if (may_be_over(poll)) {
      auto first = co_await (route(poll.call, poll.caller) || await_change(poll, kNever));
      if (first.index() != 0) continue;
      Attempt& made = std::get<0>(first);
      if (made.node == nullptr || !made.tip) co_return std::move(made);
      // An id that is not known may be from before the bridge's start. One that is too short to
      // name a block says nothing of the caller's work, so the node has the word on it.
      const std::string& id = poll.call.long_poll;
      if (!poll.may_open && poll.from.node == nullptr &&
          (id.size() < made.tip->hex().size() ||
           made.response.body.find(fmt::format("{:?}", id)) != std::string::npos))
        poll.from = {"", made.node, *made.tip};
      if (made.node != poll.from.node || made.tip != poll.from.tip) co_return std::move(made);
      // It is the work that the caller has. A better node may be unable to make a template as yet.
      again_at = monotonic_now() + RpcNodes::kWatchPeriod;
    }
    if (!std::exchange(poll.may_open, true)) news_.cancel();
    if (again_at == kLongAgo) co_await await_news();
    co_await await_change(poll, again_at);
  }
}

asio::awaitable<CallRouter::Attempt> CallRouter::long_poll(const PoolCall& call,
                                                           const Caller& caller) {
  using asio::experimental::awaitable_operators::operator||;
  const auto known = std::ranges::find(poll_ids_, call.long_poll, &PollId::id);
  Poll poll{call, caller, known != poll_ids_.end() ? *known : PollId{}};
  auto first = co_await (keep_open(poll) || watch(poll));
  co_return std::visit([](Attempt& made) { return std::move(made); }, first);
}

asio::awaitable<void> CallRouter::await_end_of_loan() {
  while (handover_.lent()) co_await await_news();
}

// An answer about the old tip will do.
asio::awaitable<void> CallRouter::ask_for_model(const PoolCall& call, const Caller& caller) {
  using asio::experimental::awaitable_operators::operator||;
  const auto first =
      co_await (attempt(call, caller, nodes_.choose_only(), call.for_node) || await_end_of_loan());
  if (first.index() == 0) learn_info(call, caller, std::get<0>(first));
}

void CallRouter::learn_info(const PoolCall& call, const Caller& caller, const Attempt& made) {
  if (!call.asks_for_info || made.node == nullptr || !handover_.lends()) return;
  if (std::optional<rpc::Answer> answer = rpc::parse_answer(made.response.body);
      answer && !answer->error)
    handover_.on_info(caller.id, call.method, std::move(answer->result));
}

std::optional<NodeTemplate> CallRouter::learn_model(const std::string& terms, const Caller& caller,
                                                    const Attempt& made) {
  std::optional<NodeTemplate> read = read_template(made.response.body);
  if (!read) return read;
  if (caller.authorization && handover_.lends())
    passwords_.on_served(caller.id, *caller.authorization, made.node->rpc);
  handover_.on_template(caller.id, terms, read->head, monotonic_now());
  return read;
}

void CallRouter::learn(const PoolCall& call, const Caller& caller, const Attempt& made) {
  asio::post(news_.get_executor(), [this, terms = *call.template_terms, caller, made] {
    const std::optional<NodeTemplate> read = learn_model(terms, caller, made);
    if (!read) return;
    const TemplateHead& head = read->head;
    if (const auto id = head.fields.find("longpollid"); id != head.fields.end() && id->is_string())
      poll_ids_.push_front({id->get<std::string>(), made.node, head.parent});
    reminder_.on_template({head.parent, head.height - 1});
    review();
    handlers_.on_template(*read);
  });
}

asio::awaitable<void> CallRouter::keep_rehearsing(ledger::ChainParams chain, bool checks_password) {
  const PoolRequest usual(kUsualCalls, chain);
  for (Instant due = kLongAgo; handover_.lends();) {
    co_await await_news();
    if (monotonic_now() < due || !nodes_.best_tip() || lacks_ranks()) continue;
    RpcNodes::Node& node = *nodes_.choose({});
    const std::string password = node.rpc.authorization();
    const Ask ask = [&password](NodeRpc& rpc, const std::string& text) {
      return rpc.pass_on({.body = text, .authorization = password, .repeatable = true},
                         NodeFeed::kTurnTime);
    };
    Caller caller{id_of(checks_password ? "" : password), ask};
    if (!checks_password) caller.authorization = password;
    const auto is_served = [&](const PoolCall& call) {
      return call.template_terms &&
             handover_.served_at(caller.id, *call.template_terms) > monotonic_now() - kModelLife;
    };
    if (std::ranges::any_of(usual.calls, is_served)) continue;
    for (const PoolCall& call : usual.calls) {
      const Attempt made = co_await attempt(call, caller, node, call.for_node);
      if (made.tip && call.template_terms) learn_model(*call.template_terms, caller, made);
      learn_info(call, caller, made);
    }
    due = monotonic_now() + kRehearsalPause;
    review();
  }
}

asio::awaitable<bool> CallRouter::may_defer(const PoolCall& call, const Caller& caller) {
  if (call.method != "preciousblock") co_return false;
  co_await passwords_.confirm(caller.id);
  co_return handover_.lend_tip(caller.id, monotonic_now()) && names(call, handover_.lent());
}

asio::awaitable<bool> CallRouter::await_loan(ledger::Hash block, Handover::Caller caller,
                                             Instant until) {
  while (handover_.lends() && monotonic_now() < until) {
    if (handover_.awaits(block) && handover_.lend_tip(caller, monotonic_now()) &&
        handover_.lent() == block)
      co_return true;
    co_await await_news();
  }
  co_return false;
}

asio::awaitable<Response> CallRouter::answer(const PoolCall& call, const Caller& caller) {
  // What was last seen may be from before a pause.
  if (handover_.is_waiting()) review();
  while (names(call, handover_.lent())) co_await await_news();
  if (call.asks_for_info && !lend(call, caller) && handover_.lend_tip(caller.id, monotonic_now()))
    co_await ask_for_model(call, caller);
  const Instant overdue = call.long_poll.empty() ? monotonic_now() + kLongestHold : kNever;
  Attempt made;
  if (!rpc::is_repeatable(call.method)) {
    for (Errand errand{.call = call, .caller = caller}; must_wait(errand);) co_await await_news();
    made = co_await attempt(call, caller, nodes_.choose_only(), call.for_node);
  } else if (call.long_poll.empty()) {
    made = co_await route(call, caller);
  } else {
    made = co_await long_poll(call, caller);
  }
  if (is_denial(made.response)) {
    if (call.template_terms) handover_.on_denied(caller.id);
  } else if (made.failed) {
    if (call.depends_on_tip) reminder_.on_failure();
  } else if (call.depends_on_tip && made.node != nullptr) {
    if (monotonic_now() > overdue) reminder_.on_overdue(made.tip.value_or(made.node->tip().hash));
    if (call.template_terms && made.tip) learn(call, caller, made);
    learn_info(call, caller, made);
  }
  co_return std::move(made.response);
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage,clang-analyzer-core.NullDereference)
