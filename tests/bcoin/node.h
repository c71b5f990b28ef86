// A bcoin full node of one test's own.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <regex>

#include "client_cli/rig.h"
#include "rpc/json_rpc.h"
#include "settings/relay_config.h"
#include "support/paths.h"

namespace tessera::e2e {

// A loopback port that stays reserved for as long as this lives. A program that sets SO_REUSEADDR,
// as servers do, can still listen on it.
class Port {
 public:
  Port() {
    socket_.set_option(boost::asio::socket_base::reuse_address(true));
    socket_.bind({boost::asio::ip::address_v4::loopback(), 0});
  }
  std::string text() const { return std::to_string(socket_.local_endpoint().port()); }

 private:
  boost::asio::io_context io_;
  boost::asio::ip::tcp::socket socket_{io_, boost::asio::ip::tcp::v4()};
};

class Node {
 public:
  // Blocks with witnesses are allowed from here on, if the earlier ones voted for it.
  static constexpr ledger::Height kWitnessHeight = 432;

  Node() { start(); }

  // Always with an empty chain.
  void start() {
    child_.emplace(Command{foreign(TESSERA_SOURCE_DIR "/tests/bcoin/run-node"), TESSERA_BCOIN_DIR,
                           rpc_port_.text(), peer_port_.text()});
    if (!eventually([&] { return child_->out().find("started\n") != std::string::npos; })) {
      throw std::runtime_error("bcoin did not start: " + child_->err());
    }
  }
  void stop() { child_.reset(); }

  // The last message about a block that its peer has sent, such as "cmpctblock".
  std::string last_block_message() const {
    const std::string out = child_->out();
    std::smatch found;
    const std::string end = out.substr(out.size() - std::min<size_t>(out.size(), 500));
    std::regex_search(end, found, std::regex(R"([\s\S]*\n(block|cmpctblock|blocktxn)\n)"));
    return found[1];
  }

  // Where it looks for its only peer.
  std::string peer_port() const { return peer_port_.text(); }
  const settings::ValidatorSettings& settings() const { return settings_; }

  Json call(std::string_view method, Json params = Json::array()) const {
    rpc::Answer answer = rpc::JsonRpc(settings_.url, settings_.credentials_file, 300s)
                             .call(method, std::move(params));
    if (answer.error) throw std::runtime_error(answer.error->message);
    return std::move(answer.result);
  }
  Json submit(ByteView block) const { return call("submitblock", Json::array({to_hex(block)})); }
  void submit(const std::vector<ledger::BlockPtr>& blocks) const {
    for (const auto& block : blocks) ASSERT_EQ(submit(block->bytes()), nullptr);
  }
  // Returns the blocks' hashes.
  Command mine(size_t count) const {
    return call("generatetoaddress", {count, "R9NVxTj2ewfiTUzAfn7FSsq9kxNt6fjaaZ"});
  }
  std::string tip() const { return call("getbestblockhash"); }

  testing::AssertionResult reaches(const std::string& hash) const {
    if (eventually([&] { return tip() == hash; })) return testing::AssertionSuccess();
    return testing::AssertionFailure() << "at height " << call("getblockcount");
  }

 private:
  Scratch files_;
  Port rpc_port_;
  Port peer_port_;
  settings::ValidatorSettings settings_{"http://127.0.0.1:" + rpc_port_.text(),
                                        files_.write("credentials", "x:secret\n", 0600)};
  std::optional<Process> child_;
};

}  // namespace tessera::e2e
