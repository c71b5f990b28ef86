#include "bridge/forecast_screen.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "ledger/signature.h"

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {
namespace {

namespace asio = boost::asio;
using nlohmann::json;
using Transactions = std::vector<ledger::TxPtr>;

// A node that is validating a block answers late, and has not failed.
constexpr Duration kVerdictTime = 10s;
// No node relays a larger one, and one that fits no block counts as invalid.
constexpr size_t kMostTransactionBytes = 400'000;

// From the answer to `gettxout`. Nothing unless it is P2WPKH.
std::optional<ledger::Coin> coin_in(const json& answer, const ledger::OutPoint& at) {
  const json& hex = member(member(answer, "scriptPubKey"), "hex");
  const Bytes script =
      from_hex(hex.is_string() ? hex.get<std::string_view>() : "").value_or(Bytes{});
  const ledger::Amount value = amount_in(member(answer, "value")).value_or(-1);
  std::vector<ledger::Coin> coins;
  ledger::append_coins(coins, {.outputs = {{value, script}}}, at.txid, {});
  if (coins.empty()) return std::nullopt;
  coins[0].at = at;
  return coins[0];
}

// `answers` are those of `gettxout`, one for each input.
bool is_sound(const ledger::TxFields& fields, std::span<const json> answers) {
  std::vector<ledger::Coin> coins;
  ledger::OutPointSet spent;
  for (size_t i = 0; i < fields.inputs.size(); ++i) {
    const std::optional<ledger::Coin> coin = coin_in(answers[i], fields.inputs[i].spends);
    if (!coin || !spent.insert(coin->at).second) return false;
    coins.push_back(*coin);
  }
  if (coins.empty() || ledger::check_amounts(fields, coins) != ledger::Violation::none)
    return false;
  const ledger::TxSignatures signatures(fields);
  for (size_t i = 0; i < coins.size(); ++i) {
    if (signatures.verify(i, coins[i]) != ledger::Violation::none) return false;
  }
  return true;
}

asio::awaitable<Transactions> sound_at(NodeRpc& node, Transactions all) {
  std::vector<std::string> params;
  for (const ledger::TxPtr& transaction : all) {
    for (const ledger::TxInput& input : ledger::fields_of(transaction->bytes()).inputs)
      params.push_back(fmt::format("{:?},{},true", input.spends.txid.hex(), input.spends.index));
  }
  const std::vector<json> answers = co_await node.look_up_each("gettxout", params, kVerdictTime);
  Transactions sound;
  size_t next = 0;
  for (ledger::TxPtr& transaction : all) {
    const ledger::TxFields fields = ledger::fields_of(transaction->bytes());
    if (is_sound(fields, std::span(answers).subspan(next))) sound.push_back(transaction);
    next += fields.inputs.size();
    // The signatures of a round take 30 ms, and no block must wait for that.
    co_await asio::post(co_await asio::this_coro::executor, asio::use_awaitable);
  }
  co_return sound;
}

asio::awaitable<Transactions> acceptable_to(NodeRpc& node, Transactions all) {
  std::vector<std::string> params;
  for (const ledger::TxPtr& each : all)
    params.push_back(fmt::format(R"(["{}"])", to_hex(each->bytes())));
  const std::vector<json> verdicts =
      co_await node.look_up_each("testmempoolaccept", std::move(params), kVerdictTime);
  Transactions allowed;
  Transactions unjudged;
  for (size_t i = 0; i < all.size(); ++i) {
    if (!verdicts[i].is_array() || verdicts[i].empty()) {
      unjudged.push_back(all[i]);
    } else if (member(verdicts[i][0], "allowed") == true) {
      allowed.push_back(all[i]);
    }
  }
  const Transactions sound = co_await sound_at(node, std::move(unjudged));
  allowed.insert(allowed.end(), sound.begin(), sound.end());
  co_return allowed;
}

}  // namespace

void ForecastScreen::on_page(ledger::BlockPtr page) {
  if (nodes_.empty()) return;
  enqueue(*page);
  page_bytes_ += page->bytes().size();
  for (pages_.push_back(std::move(page)); page_bytes_ > wire::kMostForecastBytes;
       pages_.pop_front())
    page_bytes_ -= pages_.front()->bytes().size();
}

void ForecastScreen::on_node_connected() {
  seen_ = {};
  waiting_.clear();
  waiting_bytes_ = 0;
  for (const ledger::BlockPtr& page : pages_) enqueue(*page);
}

void ForecastScreen::enqueue(const ledger::Block& page) {
  if (!handlers_.has_taker()) return;
  // The first only stands in for a coinbase.
  for (const ledger::BlockTx& each : std::span(page.transactions()).subspan(1)) {
    if (each.size > kMostTransactionBytes || !seen_.add(each.wtxid)) continue;
    const ByteView bytes = page.bytes(each);
    if (ledger::TxPtr transaction = ledger::parse_transaction({bytes.begin(), bytes.end()}))
      wait({std::move(transaction)});
  }
  if (!waiting_.empty() && !std::exchange(is_running_, true))
    co_spawn(executor_, run(), asio::detached);
}

void ForecastScreen::wait(Waiting waiting) {
  waiting_bytes_ += waiting.transaction->bytes().size();
  for (waiting_.push_back(std::move(waiting)); waiting_bytes_ > wire::kMostForecastBytes;
       waiting_.pop_front())
    waiting_bytes_ -= waiting_.front().transaction->bytes().size();
}

std::vector<ForecastScreen::Waiting> ForecastScreen::take_due() {
  std::unordered_set<ledger::Hash> untried;
  for (const Waiting& each : waiting_) {
    if (each.failures == 0) untried.insert(each.transaction->txid());
  }
  const auto is_untried = [&](const ledger::TxInput& input) {
    return untried.contains(input.spends.txid);
  };
  std::vector<Waiting> round;
  size_t bytes = 0;
  const Instant now = monotonic_now();
  waiting_bytes_ = 0;
  for (Waiting& each : std::exchange(waiting_, {})) {
    if (round.size() == kMostInRound || bytes >= kMostBytesInRound || now < each.due ||
        std::ranges::any_of(ledger::fields_of(each.transaction->bytes()).inputs, is_untried)) {
      wait(std::move(each));
      continue;
    }
    bytes += each.transaction->bytes().size();
    round.push_back(std::move(each));
  }
  return round;
}

asio::awaitable<void> ForecastScreen::screen(std::vector<Waiting> round) {
  Transactions from_nodes;
  for (Waiting& each : std::exchange(round, {})) {
    if (handlers_.is_from_node(each.transaction->wtxid())) {
      from_nodes.push_back(std::move(each.transaction));
    } else {
      round.push_back(std::move(each));
    }
  }
  offered_ += from_nodes.size();
  handlers_.offer(from_nodes);
  for (NodeRpc* node : nodes_) {
    // A failure ends when the node next names its tip. Until then each call could take its time.
    if (round.empty() || !node->failure().empty()) continue;
    Transactions all(round.size());
    std::ranges::transform(round, all.begin(), &Waiting::transaction);
    const Transactions good = co_await acceptable_to(*node, std::move(all));
    offered_ += good.size();
    handlers_.offer(good);
    std::erase_if(
        round, [&](const Waiting& each) { return std::ranges::count(good, each.transaction) > 0; });
  }
  for (Waiting& each : round) {
    if (each.failures == kRetries) continue;
    each.due = monotonic_now() + 1s * (1 << (2 * each.failures++));
    wait(std::move(each));
  }
}

asio::awaitable<void> ForecastScreen::run() {
  asio::steady_timer pause(executor_);
  while (!waiting_.empty()) {
    pause.expires_after(kPeriod);
    co_await pause.async_wait(asio::use_awaitable);
    co_await screen(take_due());
  }
  is_running_ = false;
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)
