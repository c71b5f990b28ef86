// Calls to a full node's JSON-RPC interface, over HTTP.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/time.h"
#include "rpc/url.h"

namespace tessera::rpc {

// The largest answer is a block with every transaction decoded, ten times the block's size.
inline constexpr size_t kMostAnswerBytes = size_t{64} << 20;

// The node gave no JSON-RPC answer. The message says why, in words for an operator.
class NoAnswer : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The node does not allow the call, as with Bitcoin Core's rpcwhitelist, or not with that password.
class Denied : public NoAnswer {
 public:
  using NoAnswer::NoAnswer;
};

struct Answer {
  struct Error {
    int64_t code = 0;
    std::string message;
  };
  nlohmann::json result;
  std::optional<Error> error;
};

// Nothing unless the body is one JSON-RPC response. A body without "result" is none: it must not
// be taken for the null with which a node accepts a block.
std::optional<Answer> parse_answer(std::string_view body);

// Whether a node that gets this call twice ends as if it had got it once. Not for an unknown one.
bool is_repeatable(std::string_view method);

// The text of a call of `submitblock`. `more_params` follows the block in the list, with its
// leading comma. The JSON library would take 15 ms to write it.
std::string submission_of(ByteView block, std::string_view more_params = "");

// For one thread at a time.
class JsonRpc {
 public:
  // Throws InputError if the URL is not http://HOST:PORT[/PATH].
  JsonRpc(const std::string& url, std::filesystem::path credentials_file, Duration timeout);
  ~JsonRpc();

  // Throws NoAnswer. The credentials are read for each call, since a node writes a new cookie file
  // whenever it starts.
  Answer call(std::string_view method, nlohmann::json params) const;
  Answer submit(ByteView block) const { return send("submitblock", submission_of(block)); }

 private:
  struct Link;

  Answer send(std::string_view method, std::string body) const;

  Url url_;
  std::filesystem::path credentials_file_;
  Duration timeout_;
  std::unique_ptr<Link> link_;
};

}  // namespace tessera::rpc
