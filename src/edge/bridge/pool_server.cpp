#include "bridge/pool_server.h"

#include <spdlog/spdlog.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/bind_cancellation_slot.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/error.h"
#include "rpc/credentials.h"
#include "rpc/json_rpc.h"

namespace tessera::bridge {
namespace {

namespace asio = boost::asio;
using monitor::Response;
using Kind = NodeVerdict::Kind;

constexpr unsigned kUnavailable = 503;
// haproxy.cfg takes 0.2 s to see that a bridge is not fresh.
constexpr Duration kProxysLag = 500ms;

// A cookie file is written anew at each start of a node. While there is none, the last one holds,
// so that a pool's blocks still go to the relays.
std::function<std::string()> password_in(const std::filesystem::path& file) {
  if (file.empty()) return nullptr;
  const std::optional<std::string> first = rpc::read_cookie(file);
  if (!first) spdlog::warn("{} is not there; --rpc refuses every call until it is", file.string());
  return [file, last = first.value_or("")]() mutable {
    try {
      last = rpc::read_authorization(file);
    } catch (const std::runtime_error& error) {
      spdlog::debug("--rpc keeps its password: {}", error.what());
    }
    return last;
  };
}

ComingBlock& block_in(std::any& notes, size_t expected) {
  if (!notes.has_value()) notes = std::make_shared<ComingBlock>(expected);
  return *std::any_cast<std::shared_ptr<ComingBlock>&>(notes);
}

void preview(std::string_view body, size_t expected, std::any& notes) {
  block_in(notes, expected).read_on(body);
}

monitor::ServerLimits limits_for(const ledger::ChainParams& chain, const wire::Endpoint& address,
                                 const std::filesystem::path& credentials) {
  if (credentials.empty() && !is_loopback(address)) {
    throw InputError("--rpc {} is open to other hosts, so it needs --rpc-credentials",
                     to_string(address));
  }
  constexpr size_t kEnvelopeBytes = 65'536;
  // A block ends every long poll at once, and a template is up to three times as long as a block.
  const size_t templates = PoolServer::kMostWaiting * 3 * size_t{chain.max_block_bytes};
  return {.body_bytes = 2 * size_t{chain.max_block_bytes} + kEnvelopeBytes,
          .reply_within = PoolServer::kLongestCall,
          .authorization = password_in(credentials),
          .preview = preview,
          .connections = 4 * PoolServer::kMostWaiting,  // None that waits has to make way.
          .answer_bytes = std::max(templates, rpc::kMostAnswerBytes)};
}  // NOLINT(*NewDeleteLeaks): the analyser loses track inside std::function.

}  // namespace

// A block on its way to one node.
struct PoolServer::Gift {
  explicit Gift(RpcNodes::Node& to) : node(to) {}

  RpcNodes::Node& node;
  std::optional<NodeVerdict> verdict;
  asio::cancellation_signal give_up;
};

// Of a request's blocks. It may be learnt after the answer.
struct PoolServer::Ownership {
  std::optional<bool> is_pools;
  std::vector<ledger::Header> blocks;  // that the nodes have not refused
};

// One request, until it is answered and the node has had its calls.
struct PoolServer::Exchange : std::enable_shared_from_this<Exchange> {
  Exchange(std::string_view body, ComingBlock block, const ledger::ChainParams& chain,
           asio::io_context& io)
      : request(body, chain, std::move(block)), bytes(body.size()), overdue(io), news(io) {}

  bool has_block() const {
    return std::ranges::any_of(request.calls, [](auto& call) { return call.block != nullptr; });
  }
  bool has_solution() const {
    return has_block() || std::ranges::any_of(request.calls, &PoolCall::gives_solution);
  }
  bool may_be_ended() const {
    return std::ranges::all_of(request.calls, [](const PoolCall& call) {
      return call.for_node.empty() || call.only_waits || rpc::is_repeatable(call.method);
    });
  }
  // With what is known now.
  void answer() {
    overdue.cancel();
    if (!reply) return;
    for (const auto& [call, standing] : blocks)
      answers[call] = request.calls[call].answer(standing);
    Response response = request.join(std::exchange(answers, {}));
    if (is_for_spare) response.status = kUnavailable;
    std::exchange(reply, nullptr)(std::move(response));
  }
  // A pool asks for a new template as soon as it has its answer, so that waits for the node too,
  // unless the bridge lends the block. But a slow node must not make a saved block look lost.
  void answer_if_only_the_node_is_late() {
    const auto is_saved = [](const auto& block) { return block.second.is_saved(); };
    const auto is_for_node = [](const PoolCall& call) { return !call.for_node.empty(); };
    if ((is_lent || monotonic_now() >= due) && std::ranges::all_of(blocks, is_saved) &&
        std::ranges::none_of(request.calls, is_for_node)) {
      answer();
    }
  }
  Handover::Caller caller() const { return CallRouter::id_of(head.authorization); }
  auto await_news(Duration longest) {
    news.expires_after(longest);
    return news.async_wait(asio::as_tuple(asio::use_awaitable));
  }

  const PoolRequest request;
  const size_t bytes;
  const Instant due = monotonic_now() + kPatience;
  bool is_lent = false;          // its last block
  bool may_go_to_spare = false;  // It is a proxy's first call with that block.
  bool is_for_spare = false;
  monitor::Request head;  // The body is empty.
  monitor::Reply reply;
  asio::steady_timer overdue;
  asio::steady_timer news;  // Cancelled when the relays or a node have judged a block.
  asio::cancellation_signal give_up;
  std::vector<Response> answers;
  std::map<size_t, BlockStanding> blocks;  // by call
  std::deque<Gift> gifts;
  std::shared_ptr<Ownership> ownership;  // if it has blocks
};

PoolServer::PoolServer(asio::io_context& io, Coordinator& coordinator,
                       const wire::Endpoint& address, const std::filesystem::path& credentials)
    : io_(io),
      coordinator_(coordinator),
      nodes_(coordinator.rpc_nodes()),
      chain_(coordinator.params()),
      has_password_(!credentials.empty()),
      server_(address, std::bind_front(&PoolServer::receive, this),
              limits_for(chain_, address, credentials)) {
  const auto password = [](const RpcNodes::Node& node) { return node.rpc.authorization(); };
  if (!has_password_ &&
      std::ranges::adjacent_find(nodes_, std::not_equal_to{}, password) != nodes_.end()) {
    spdlog::warn(
        "the nodes have different passwords, so without --rpc-credentials a call can move only to "
        "one that takes the caller's own");
  }
  co_spawn(io_, coordinator_.router().keep_rehearsing(chain_, has_password_), asio::detached);
}

// On the server's thread, so that parsing delays no node.
void PoolServer::receive(monitor::Request request, monitor::Reply reply) {
  auto exchange = std::make_shared<Exchange>(std::exchange(request.body, {}),
                                             std::move(block_in(request.notes, 0)), chain_, io_);
  request.notes.reset();
  if (has_password_) request.authorization.clear();  // All callers are one.
  exchange->head = std::move(request);
  exchange->reply = std::move(reply);
  asio::post(io_, [this, exchange = std::move(exchange)] { start(exchange); });
}

void PoolServer::start(const ExchangePtr& exchange) {
  const std::string& password = exchange->head.authorization;
  const bool is_pools = has_password_ || !coordinator_.hides() || callers_.is_known(password);
  if (exchange->has_block()) exchange->ownership = std::make_shared<Ownership>();
  for (const PoolCall& call : exchange->request.calls) {
    if (call.block) {
      exchange->may_go_to_spare =
          exchange->head.has_x_block && !under_way_.contains(call.block->hash());
      submit(call, is_pools, exchange->blocks[exchange->answers.size()]);
      exchange->ownership->blocks.push_back(call.block->header());
    }
    exchange->answers.push_back(call.refusal.value_or(
        !nodes_.empty() ? call.error(RpcError::internal, "The bridge has too many calls under way")
                        : call.error(RpcError::no_such_method,
                                     "Method not found: without --node-rpc, the bridge takes only "
                                     "submitblock")));
  }
  if (exchange->has_block()) {
    if (is_pools) {
      exchange->ownership->is_pools = true;
    } else {
      co_spawn(io_, ask_whose(exchange->ownership, password), asio::detached);
    }
    exchange->overdue.expires_after(kPatience);
    exchange->overdue.async_wait([exchange](auto) { exchange->answer_if_only_the_node_is_late(); });
    co_spawn(io_, answer_at_loan(exchange), asio::detached);
  }
  std::list<ExchangePtr>& waiting = exchange->has_solution()   ? with_block_
                                    : exchange->may_be_ended() ? others_
                                                               : unrepeatable_;
  while (!has_room(waiting, exchange->bytes)) {
    if (&waiting == &unrepeatable_) return exchange->answer();
    end_oldest(waiting);
  }
  waiting.push_back(exchange);
  const auto end = [&waiting, exchange](const std::exception_ptr& /*given_up*/) {
    exchange->answer();
    waiting.remove(exchange);
  };
  co_spawn(io_, serve(*exchange), asio::bind_cancellation_slot(exchange->give_up.slot(), end));
}

bool PoolServer::has_room(const std::list<ExchangePtr>& waiting, size_t bytes) {
  for (const ExchangePtr& each : waiting) bytes += each->bytes;
  return waiting.empty() || (waiting.size() < kMostWaiting && bytes <= kMostWaitingBytes);
}

void PoolServer::end_oldest(std::list<ExchangePtr>& waiting) {
  const ExchangePtr oldest = std::move(waiting.front());
  waiting.pop_front();
  for (Gift& gift : oldest->gifts) {
    if (!gift.verdict) gift.give_up.emit(asio::cancellation_type::terminal);
  }
  oldest->give_up.emit(asio::cancellation_type::terminal);
}

void PoolServer::claim(const ledger::Header& block, bool is_pools) {
  if (const auto offer = under_way_.find(block.hash()); offer != under_way_.end())
    offer->second.is_pools = is_pools;
  coordinator_.claim(block, is_pools);
}

// Or beside it, in a race.
bool PoolServer::is_on_tip(const ledger::Header& block) const {
  const ChainView& chain = coordinator_.chain().furthest();
  const ledger::Header& tip = chain.tip().header;
  return (block.parent == tip.hash() || block.parent == tip.parent) &&
         has_claimed_work(block, block.hash(), chain_) && comparable_work(block, tip);
}

void PoolServer::submit(const PoolCall& call, bool is_pools, BlockStanding& standing) {
  const ledger::Hash& hash = call.block->hash();
  if (is_pools) claim(call.block->header(), true);
  coordinator_.router().on_own_block(call.block);
  standing.is_duplicate =
      coordinator_.chain().find(hash) != nullptr || std::ranges::count(succeeded_, hash) > 0;
  const Instant until = monotonic_now() + kOfferTime;
  if (const auto earlier = under_way_.find(hash); earlier != under_way_.end()) {
    earlier->second.until = until;
  } else if (submitted_.has_room()) {
    const size_t bytes = call.block->bytes().size() * (call.other_form ? 2 : 1);
    offer(
        under_way_[hash] = {call.block, call.other_form, submitted_.take(bytes), until, is_pools});
  } else {
    standing.relays.emplace();
  }
}

void PoolServer::offer(const Offer& offer) {
  coordinator_.submit(offer.block, offer.until - monotonic_now(), offer.is_pools,
                      [this](const client::SubmitResult& result) { return on_submitted(result); });
}

// The submission that has ended may have begun before the last call, or with a node's copy.
bool PoolServer::on_submitted(client::SubmitResult result) {
  using State = client::SubmitResult::State;
  Offer& ended = under_way_.at(result.block);
  const bool has_other_form = result.state == State::rejected && ended.other_form;
  if (has_other_form) {
    ended.block = std::exchange(ended.other_form, nullptr);
    ended.rejected_because = result.reason;
  }
  if (has_other_form || (result.state == State::timed_out && monotonic_now() < ended.until)) {
    offer(ended);
    return false;
  }
  if (result.state == State::saved) succeeded_.push_back(result.block);
  if (result.state == State::rejected && !ended.rejected_because.empty()) {
    result.reason = ended.rejected_because;
  }
  under_way_.erase(result.block);
  for (const ExchangePtr& exchange : with_block_) {
    for (auto& [call, standing] : exchange->blocks) {
      if (exchange->request.calls[call].block->hash() == result.block) standing.relays = result;
    }
    exchange->news.cancel();
    exchange->answer_if_only_the_node_is_late();
  }
  return true;
}

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
asio::awaitable<void> PoolServer::ask_whose(std::shared_ptr<Ownership> ownership,
                                            std::string authorization) {
  const auto on_doubt = [&] {
    for (const ledger::Header& block : ownership->blocks) {
      if (!is_on_tip(block)) continue;
      ownership->is_pools = true;
      claim(block, true);
    }
  };
  const bool is_pools = co_await callers_.is_taken(std::move(authorization), kOfferTime, on_doubt);
  ownership->is_pools = is_pools;
  for (const ledger::Header& block : ownership->blocks) {
    if (is_pools) claim(block, true);
  }
}

// Returns whether the block has one that does not depend on this run.
asio::awaitable<bool> PoolServer::await_way_out(Exchange& exchange, size_t call) {
  constexpr Duration kPeriod = 5ms;
  const ledger::Hash& hash = exchange.request.calls[call].block->hash();
  const std::optional<client::SubmitResult>& relays = exchange.blocks.at(call).relays;
  while (exchange.ownership->is_pools != false && coordinator_.depends_on_this_run(hash)) {
    if (relays) co_return relays->state != client::SubmitResult::State::timed_out;
    const bool is_overdue = monotonic_now() >= exchange.due;
    if (is_overdue && !coordinator_.has_spare_and_way()) co_return false;
    co_await exchange.await_news(is_overdue ? 20 * kPeriod : kPeriod);
  }
  co_return true;
}

asio::awaitable<void> PoolServer::answer_at_loan(ExchangePtr exchange) {
  const ledger::Hash last = exchange->request.calls[exchange->blocks.rbegin()->first].block->hash();
  const Handover::Caller caller = exchange->caller();
  const Instant until = exchange->due;
  const std::weak_ptr<Exchange> weak = std::exchange(exchange, nullptr);
  const bool is_lent = co_await coordinator_.router().await_loan(last, caller, until);
  exchange = weak.lock();
  if (!exchange) co_return;
  exchange->is_lent = is_lent;
  exchange->answer_if_only_the_node_is_late();
}

asio::awaitable<void> PoolServer::serve(Exchange& exchange) {
  size_t answer_bytes = 0;
  for (size_t i = 0; i < exchange.request.calls.size(); ++i) {
    const PoolCall& call = exchange.request.calls[i];
    if (call.block) co_await settle_block(exchange, i);
    if (call.for_node.empty() || nodes_.empty()) continue;
    Response& answer = exchange.answers[i];
    if (answer_bytes > rpc::kMostAnswerBytes) {
      answer = call.error(RpcError::internal, "The answers to this batch are too large");
      continue;
    }
    const CallRouter::Ask ask = [&](NodeRpc& node, const std::string& text) {
      return pass_on(exchange, call, node, text);
    };
    CallRouter::Caller caller{exchange.caller(), ask};
    if (!has_password_) caller.authorization = exchange.head.authorization;
    const bool is_deferred = co_await coordinator_.router().may_defer(call, caller);
    if (is_deferred && exchange.request.calls.size() == 1) {
      answer = call.result(nullptr);
      exchange.answer();
      co_await coordinator_.router().answer(call, caller);
      break;
    }
    if (!rpc::is_repeatable(call.method))
      answer = call.error(RpcError::internal, "The node did not answer, but may have had the call");
    answer = co_await coordinator_.router().answer(call, caller);
    answer_bytes += answer.body.size();
  }
  // It counts as waiting until the slowest node has its blocks.
  exchange.answer();
  while (std::ranges::any_of(exchange.gifts, [](const Gift& gift) { return !gift.verdict; }))
    co_await exchange.await_news(NodeFeed::kSubmitTime);
}

asio::awaitable<void> PoolServer::give_block(Exchange& exchange, size_t index, Gift& gift) {
  const PoolCall& call = exchange.request.calls[index];
  NodeFeed& feed = gift.node.feed;
  // The node knows whether a nonce is due, and most add it themselves.
  ledger::BlockPtr own = call.block;
  ledger::BlockPtr with_nonce = call.other_form;
  if (with_nonce && with_nonce->lacks_witnesses()) own.swap(with_nonce);
  NodeVerdict verdict = co_await feed.submit_now(own, call.more_params);
  if (with_nonce && verdict.is_about_witnesses())
    verdict = co_await feed.submit_now(with_nonce, call.more_params);
  if (verdict.kind == Kind::orphan) co_await feed.await_taken(own->hash(), exchange.due);
  // The relays have it from this call, so the node may have had it from them, ahead of the call.
  const ledger::Entry* entry = coordinator_.chain().find(own->hash());
  if (verdict.had_block() && entry != nullptr && !exchange.blocks.at(index).is_duplicate) {
    const auto on_chain = co_await gift.node.rpc.hash_at(entry->height, NodeFeed::kTurnTime);
    verdict = on_chain == own->hash() ? NodeVerdict{Kind::accepted}
                                      : NodeVerdict{Kind::known, "inconclusive"};
  }
  gift.verdict = std::move(verdict);
  exchange.news.cancel();
}

// Returns the best verdict, once a node has accepted the block or all that are up have answered.
asio::awaitable<NodeVerdict> PoolServer::give_to_nodes(Exchange& exchange, size_t call) {
  const size_t first = exchange.gifts.size();
  for (RpcNodes::Node& node : nodes_) {
    Gift& gift = exchange.gifts.emplace_back(node);
    const auto end = [kept = exchange.shared_from_this()](const std::exception_ptr& /*given_up*/) {
    };
    co_spawn(io_, give_block(exchange, call, gift),
             asio::bind_cancellation_slot(gift.give_up.slot(), end));
  }
  for (;;) {
    NodeVerdict best;
    bool awaits_any = false;
    bool awaits_one_that_is_up = false;
    for (size_t i = first; i < exchange.gifts.size(); ++i) {
      const Gift& gift = exchange.gifts[i];
      if (gift.verdict && gift.verdict->kind < best.kind) best = *gift.verdict;
      awaits_any |= !gift.verdict;
      awaits_one_that_is_up |= !gift.verdict && !gift.node.is_down();
    }
    const bool needs_spare =
        exchange.may_go_to_spare && monotonic_now() >= exchange.due &&
        coordinator_.depends_on_this_run(exchange.request.calls[call].block->hash()) &&
        !coordinator_.has_spare_and_way();
    if (best.kind == Kind::accepted || needs_spare ||
        !(best.is_final() || best.kind == Kind::failed ? awaits_one_that_is_up : awaits_any))
      co_return best;
    co_await exchange.await_news(RpcNodes::kWatchPeriod);
  }
}

asio::awaitable<void> PoolServer::settle_block(Exchange& exchange, size_t call) {
  const PoolCall& asked = exchange.request.calls[call];
  const ledger::Hash& hash = asked.block->hash();
  BlockStanding& standing = exchange.blocks.at(call);
  standing.node = co_await give_to_nodes(exchange, call);
  const auto accepted = [&] {
    return standing.node.kind == Kind::accepted ||
           std::ranges::any_of(nodes_, [&](auto& node) { return node.feed.has_accepted(hash); });
  };
  if (standing.node.kind == Kind::refused && !accepted() && coordinator_.hides()) {
    std::erase(exchange.ownership->blocks, asked.block->header());
    if (exchange.ownership->is_pools == true) claim(asked.block->header(), false);
  }
  while (!accepted() && !standing.relays && monotonic_now() < exchange.due)
    co_await exchange.await_news(exchange.due - monotonic_now());
  standing.is_validated = coordinator_.chain().find(hash) != nullptr;
  const bool is_accepted = accepted();
  if (!is_accepted && (!exchange.may_go_to_spare || standing.node.kind == Kind::refused)) co_return;
  if (is_accepted) standing.node = {Kind::known, "inconclusive"};
  const bool is_safe = co_await await_way_out(exchange, call);
  if (!is_safe && exchange.may_go_to_spare) {
    co_await exchange.await_news(kProxysLag);
    exchange.is_for_spare = true;
  }
  if (!is_safe || !is_accepted) co_return;
  standing.node.kind = Kind::accepted;
  succeeded_.push_back(hash);
}

// NOLINTEND(clang-analyzer-core.CallAndMessage)

asio::awaitable<Response> PoolServer::pass_on(const Exchange& exchange, const PoolCall& call,
                                              NodeRpc& node, const std::string& text) {
  monitor::Request request = exchange.head;
  request.body = text;
  request.repeatable = rpc::is_repeatable(call.method);
  const Duration timeout = exchange.has_block() ? NodeFeed::kSubmitTime : kLongestCall;
  const bool as_bridge = has_password_ || call.method == "submitblock";
  // A path names a wallet.
  if (request.target == "/" || (as_bridge && !has_password_)) request.target.clear();
  return as_bridge ? node.call(std::move(request), timeout)
                   : callers_.overhear(exchange.head.authorization,
                                       node.pass_on(std::move(request), timeout));
}

}  // namespace tessera::bridge
