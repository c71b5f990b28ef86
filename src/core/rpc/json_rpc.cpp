#include "rpc/json_rpc.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <regex>

#include "base/error.h"
#include "monitor/http.h"
#include "rpc/credentials.h"

namespace tessera::rpc {
namespace {

constexpr unsigned kUnauthorized = 401;
constexpr unsigned kForbidden = 403;

std::vector<wire::Endpoint> resolve(const std::string& host, const std::string& port) {
  boost::asio::io_context context;
  std::vector<wire::Endpoint> addresses;
  for (const auto& found : boost::asio::ip::tcp::resolver(context).resolve(
           host, port, boost::asio::ip::tcp::resolver::numeric_service)) {
    const auto address = wire::parse_endpoint((std::ostringstream() << found.endpoint()).str());
    if (address) addresses.push_back(*address);
  }
  return addresses;
}

// A name such as "localhost" has several addresses, and a node may listen on only one.
monitor::Response ask_any(const std::vector<wire::Endpoint>& addresses,
                          const monitor::Request& request, Duration timeout) {
  for (const wire::Endpoint& address : addresses) {
    try {
      return monitor::ask(address, request, timeout);
    } catch (const std::system_error&) {
      if (&address == &addresses.back()) throw;
    }
  }
  throw NoAnswer("its name has no address");
}

}  // namespace

std::optional<Answer> parse_answer(std::string_view body) {
  auto json = nlohmann::json::parse(body, nullptr, false);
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
    : credentials_file_(std::move(credentials_file)), timeout_(timeout) {
  if (url.find('@') != std::string::npos) {
    throw InputError(
        "the validator's URL must not hold a password; put it in the credentials file");
  }
  static const std::regex kUrl(R"(http://(?:\[([0-9a-f:.]+)\]|([\w.-]+)):(\d{1,5})(/[!-~]*)?)",
                               std::regex::icase);
  std::smatch parts;
  if (!std::regex_match(url, parts, kUrl) || std::stoi(parts[3]) > UINT16_MAX) {
    throw InputError("the validator's URL must look like http://127.0.0.1:8332, not \"{}\"", url);
  }
  host_ = parts[1].matched ? parts[1] : parts[2];
  port_ = parts[3];
  target_ = parts[4].matched ? parts[4].str() : "/";
}

Answer JsonRpc::call(std::string_view method, nlohmann::json params) const {
  const nlohmann::json body{{"id", 1}, {"method", method}, {"params", std::move(params)}};
  monitor::Response response;
  try {
    const std::string authorization =
        credentials_file_.empty() ? "" : read_authorization(credentials_file_);
    response =
        ask_any(resolve(host_, port_), {"POST", target_, body.dump(), authorization}, timeout_);
  } catch (const std::runtime_error& error) {
    throw NoAnswer(fmt::format("the validating node did not answer {}: {}", method, error.what()));
  }
  if (response.status == kUnauthorized || response.status == kForbidden) {
    throw NoAnswer(fmt::format("the validating node refuses the credentials (HTTP status {})",
                               response.status));
  }
  // Errors come with statuses 404 and 500, so the body decides.
  if (auto answer = parse_answer(response.body)) return std::move(*answer);
  throw NoAnswer(fmt::format("the validating node's answer to {} is not JSON-RPC (HTTP status {})",
                             method, response.status));
}

}  // namespace tessera::rpc
