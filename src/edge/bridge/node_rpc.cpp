#include "bridge/node_rpc.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "rpc/credentials.h"
#include "rpc/json_rpc.h"

namespace tessera::bridge {
namespace {

namespace asio = boost::asio;

constexpr unsigned kUnauthorized = 401;
constexpr Duration kRetryAfter = 1s;
// Bitcoin Core's code while it starts.
constexpr int64_t kWarmingUp = -28;

// Nothing if the node took the block or had it. Throws if it did not look at it.
std::optional<std::string> objection(const monitor::Response& response) {
  const auto answer = rpc::parse_answer(response.body);
  if (!answer) throw rpc::NoAnswer(fmt::format("HTTP status {}", response.status));
  if (answer->error && answer->error->code == kWarmingUp) throw rpc::NoAnswer("it is starting");
  if (answer->error) return answer->error->message;
  if (!answer->result.is_string()) return std::nullopt;
  std::string text = answer->result;
  if (text.ends_with("duplicate") || text.ends_with("inconclusive")) return std::nullopt;
  return text;
}

}  // namespace

NodeRpc::NodeRpc(asio::any_io_executor executor, rpc::Url url, std::filesystem::path credentials)
    : executor_(std::move(executor)), url_(std::move(url)), credentials_(std::move(credentials)) {
  if (credentials_.empty()) return;
  authorization_ = rpc::read_cookie(credentials_).value_or("");
  if (authorization_.empty()) {
    spdlog::warn("{} is not there; it is read when the node has written it", credentials_.string());
  }
}

asio::awaitable<monitor::Response> NodeRpc::pass_on(monitor::Request request, Duration timeout) {
  request.method = "POST";
  if (request.target.empty()) request.target = url_.target;
  return monitor::ask_host(url_.server, std::move(request), timeout, kMostAnswerBytes);
}

asio::awaitable<monitor::Response> NodeRpc::call(monitor::Request request, Duration timeout) {
  request.authorization = authorization_;
  monitor::Response response = co_await pass_on(request, timeout);
  if (response.status == kUnauthorized && !credentials_.empty()) {
    // A node writes a new cookie file whenever it starts.
    request.authorization = authorization_ = rpc::read_authorization(credentials_);
    response = co_await pass_on(std::move(request), timeout);
  }
  if (response.status == kUnauthorized) throw rpc::NoAnswer("it refuses --node-rpc-credentials");
  co_return response;
}

asio::awaitable<void> NodeRpc::submit_now(ledger::BlockPtr block) {
  const auto call = out_of_turn_.insert(block->hash());
  // NOLINTNEXTLINE(clang-analyzer-core.CallAndMessage): the analyser knows no coroutines.
  co_await submit(std::move(block));
  out_of_turn_.erase(call);
  start_submitting();
}

asio::awaitable<bool> NodeRpc::submit(ledger::BlockPtr block) {
  monitor::Request request;
  request.body =
      fmt::format(R"({{"id":1,"method":"submitblock","params":["{}"]}})", to_hex(block->bytes()));
  try {
    const monitor::Response response = co_await call(std::move(request), kSubmitTime);
    if (const auto reason = objection(response)) {
      spdlog::warn("the node at {} did not take block {}: {:?}", url_.server.text(),
                   block->hash().hex(), reason->substr(0, 200));
    } else {
      taken_.push_back(block->hash());
    }
    if (std::exchange(failing_, false)) spdlog::info("the node at {} answers", url_.server.text());
    co_return true;
  } catch (const boost::system::system_error& error) {
    note_failure(error.code().message());
  } catch (const std::runtime_error& error) {
    note_failure(error.what());
  }
  co_return false;
}

void NodeRpc::note_failure(std::string_view cause) {
  if (std::exchange(failing_, true)) return;
  spdlog::warn("cannot give blocks to the node at {}: {}; trying again every second",
               url_.server.text(), cause);
}

void NodeRpc::on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) {
  if (!waiting_.try_emplace({entry.work, entry.hash}, block).second) return;
  waiting_bytes_ += block->bytes().size();
  while (waiting_bytes_ > kMostWaitingBytes || waiting_.size() > kMostWaitingBlocks) {
    drop_waiting(waiting_.begin()->first);
  }
  start_submitting();
}

void NodeRpc::on_tip(const ledger::Entry& entry) {
  tip_work_ = entry.work;
  start_submitting();
}

void NodeRpc::drop_waiting(Place place) {
  if (const auto gone = waiting_.extract(place)) waiting_bytes_ -= gone.mapped()->bytes().size();
}

void NodeRpc::start_submitting() {
  if (!std::exchange(submitting_, true)) co_spawn(executor_, submit_waiting(), asio::detached);
}

asio::awaitable<void> NodeRpc::submit_waiting() {
  while (!waiting_.empty() && waiting_.begin()->first.first <= tip_work_) {
    const Place place = waiting_.begin()->first;
    if (out_of_turn_.contains(place.second)) break;
    bool done = std::ranges::count(taken_, place.second) > 0;
    if (!done) done = co_await submit(waiting_.begin()->second);
    if (done) {
      drop_waiting(place);
    } else {
      asio::steady_timer pause(executor_, kRetryAfter);
      co_await pause.async_wait(asio::use_awaitable);
    }
  }
  submitting_ = false;
}

}  // namespace tessera::bridge
