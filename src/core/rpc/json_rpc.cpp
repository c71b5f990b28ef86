#include "rpc/json_rpc.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/use_future.hpp>

#include "base/hex.h"
#include "monitor/dial.h"
#include "rpc/credentials.h"
#include "rpc/json.h"

namespace tessera::rpc {
namespace {

constexpr unsigned kUnauthorized = 401;
constexpr unsigned kForbidden = 403;
// For an answer. A node lists each race that it ever saw in `getchaintips`, with nine values, and
// this is twenty years of them.
constexpr size_t kMostAnswerValues = 2'000'000;

}  // namespace

struct JsonRpc::Link {
  explicit Link(const monitor::HostPort& server)
      : name(server.text()), client(server, kMostAnswerBytes) {}

  monitor::Response post(const monitor::Request& request, Duration timeout) {
    auto response = co_spawn(io, client.ask(request, timeout), boost::asio::use_future);
    io.restart();
    io.run();
    try {
      return response.get();
    } catch (const boost::system::system_error& error) {
      throw std::system_error(error.code(), "no answer from " + name);
    }
  }

  const std::string name;
  boost::asio::io_context io;
  monitor::HostClient client;
};

bool is_repeatable(std::string_view method) {
  // A bare "get" would take in getnewaddress.
  static constexpr std::array kStarts{
      "decode",        "estimate",          "getbestblock",  "getblock",       "getchain",
      "getconnection", "getdeploymentinfo", "getdifficulty", "getinfo",        "getmempool",
      "getmininginfo", "getnetwork",        "getpeerinfo",   "getrawmempool",  "getrawtransaction",
      "gettxout",      "preciousblock",     "submitblock",   "validateaddress"};
  return std::ranges::any_of(kStarts, [&](const char* start) { return method.starts_with(start); });
}

std::string submission_of(ByteView block, std::string_view more_params) {
  return hex_between(R"({"id":1,"method":"submitblock","params":[")", block,
                     fmt::format(R"("{}]}})", more_params));
}

std::optional<Answer> parse_answer(std::string_view body) {
  auto json = parse_json(body, kMostAnswerValues).value_or(nullptr);
  if (!json.is_object()) return std::nullopt;
  if (nlohmann::json& error = json["error"]; !error.is_null()) {
    if (!error.is_object() || !error["code"].is_number_integer() || !error["message"].is_string()) {
      return std::nullopt;
    }
    return Answer{nullptr, Answer::Error{error["code"], error["message"]}};
  }
  if (!json.contains("result")) return std::nullopt;
  return Answer{std::move(json["result"])};
}

JsonRpc::JsonRpc(const std::string& url, std::filesystem::path credentials_file, Duration timeout)
    : url_(parse_url(url, "the validator's URL")),
      credentials_file_(std::move(credentials_file)),
      timeout_(timeout),
      link_(std::make_unique<Link>(url_.server)) {}

JsonRpc::~JsonRpc() = default;

Answer JsonRpc::call(std::string_view method, nlohmann::json params) const {
  const nlohmann::json body{{"id", 1}, {"method", method}, {"params", std::move(params)}};
  return send(method, body.dump());
}

Answer JsonRpc::send(std::string_view method, std::string body) const {
  monitor::Response response;
  try {
    const std::string authorization =
        credentials_file_.empty() ? "" : read_authorization(credentials_file_);
    response = link_->post(
        {"POST", url_.target, std::move(body), authorization, is_repeatable(method)}, timeout_);
  } catch (const std::runtime_error& error) {
    throw NoAnswer(fmt::format("the validating node did not answer {}: {}", method, error.what()));
  }
  if (response.status == kUnauthorized || response.status == kForbidden) {
    throw Denied(fmt::format("the validating node refuses the credentials (HTTP status {})",
                             response.status));
  }
  // Errors come with statuses 404 and 500, so the body decides.
  if (auto answer = parse_answer(response.body)) return std::move(*answer);
  throw NoAnswer(fmt::format(
      "the validating node's answer to {} is not JSON-RPC, or too large (HTTP status {})", method,
      response.status));
}

}  // namespace tessera::rpc
