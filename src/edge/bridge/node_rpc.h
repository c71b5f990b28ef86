// The JSON-RPC interface of the node behind a bridge: its credentials, and what its answers mean.
// Everything happens on the caller's thread.
#pragma once

#include <filesystem>

#include "ledger/block.h"
#include "monitor/dial.h"
#include "rpc/json_rpc.h"

namespace tessera::bridge {

inline constexpr unsigned kUnauthorized = 401;

// Bitcoin Core's error code while it starts.
inline constexpr int64_t kWarmingUp = -28;

// What a node made of `submitblock`.
struct NodeVerdict {
  // The best first.
  enum class Kind : uint8_t {
    accepted,
    known,      // It had the block, or keeps it on a side branch. Neither proves the block valid.
    orphan,     // It lacks the parent.
    refused,    // for good
    failed,     // With an error that says nothing of the block.
    no_answer,  // It may not have seen the block.
  };
  Kind kind = Kind::no_answer;
  std::string text;  // In the node's words, if it gave a result.

  static NodeVerdict of(const monitor::Response& response);
  // Otherwise the node is to be given the block again.
  bool is_final() const { return has_block() || kind == Kind::refused; }
  bool is_about_block() const { return is_final() || kind == Kind::orphan; }
  bool had_block() const { return kind == Kind::known && !text.starts_with("inconclusive"); }
  bool is_about_witnesses() const {
    return kind == Kind::refused && text.find("witness") != std::string::npos;
  }
  bool has_block() const { return kind == Kind::accepted || kind == Kind::known; }
};

// A node states amounts in coins. Nothing unless it is a number within all the money, either way.
std::optional<ledger::Amount> amount_in(const nlohmann::json& coins);
// Null unless it is one in hexadecimal.
ledger::TxPtr transaction_in(const nlohmann::json& text);
// Null unless it is an object that has this member.
const nlohmann::json& member(const nlohmann::json& object, const char* key);

class NodeRpc {
 public:
  // Throws InputError if the credentials' file is there and cannot be used.
  NodeRpc(rpc::Url url, std::filesystem::path credentials);

  // With the bridge's credentials, and as given. An empty target is the URL's. Both throw
  // rpc::NoAnswer.
  boost::asio::awaitable<monitor::Response> call(monitor::Request request, Duration timeout);
  boost::asio::awaitable<monitor::Response> pass_on(monitor::Request request, Duration timeout);
  // `more_params` is JSON text that follows the block in the list, with its leading comma.
  boost::asio::awaitable<NodeVerdict> submit(ledger::BlockPtr block, std::string more_params,
                                             Duration timeout);

  // Whether the node says that it has had the block, and not as an orphan or a bare header. Nothing
  // if it does not say.
  boost::asio::awaitable<std::optional<bool>> has_block(ledger::Hash block, Duration timeout);
  // The HTTP status of a harmless call with this password. Nothing if no answer comes.
  boost::asio::awaitable<std::optional<unsigned>> status_for(std::string authorization,
                                                             Duration timeout);
  // Each of these is empty if it does not say.
  boost::asio::awaitable<Bytes> bytes_of_block(ledger::Hash block, Duration timeout);
  boost::asio::awaitable<std::optional<ledger::Hash>> hash_at(ledger::Height height,
                                                              Duration timeout);
  boost::asio::awaitable<std::optional<ledger::Hash>> best_block(Duration timeout);
  boost::asio::awaitable<std::optional<ledger::Height>> height_of(ledger::Hash block,
                                                                  Duration timeout);
  boost::asio::awaitable<std::optional<ledger::Work>> work_of(ledger::Hash block, Duration timeout);
  // For a call that is safe to repeat. `params` is the text of its list. The answer is empty if
  // none comes.
  boost::asio::awaitable<rpc::Answer> look_up(const char* method, std::string params,
                                              Duration timeout);
  // The same call with each of these, in batches. A result is null where there is none.
  boost::asio::awaitable<std::vector<nlohmann::json>> look_up_each(const char* method,
                                                                   std::vector<std::string> params,
                                                                   Duration timeout);
  // The answer as it is written, for one that is too long to parse.
  boost::asio::awaitable<std::string> answer_to(const char* method, std::string_view params,
                                                Duration timeout);

  std::string name() const { return url_.server.text(); }
  // Empty if the bridge has no credentials for it.
  const std::string& authorization() const { return authorization_; }
  // Why the last call() got no answer. Empty if it got one.
  const std::string& failure() const { return failure_; }

 private:
  // Empty if no answer comes.
  boost::asio::awaitable<std::string> body_for(std::string text, Duration timeout);
  boost::asio::awaitable<monitor::Response> post(monitor::Request& request, Duration timeout);

  const rpc::Url url_;
  const std::filesystem::path credentials_;
  monitor::HostClient client_;
  std::string authorization_;
  std::string failure_;
};

}  // namespace tessera::bridge
