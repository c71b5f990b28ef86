// The bridge's TCP side, against a node played over a real socket. No relay runs.
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <thread>

#include "bridge/bridge.h"
#include "bridge/connections.h"
#include "deployment/deployment.h"
#include "runner/chains.h"

namespace tessera::bridge {
namespace {

namespace asio = boost::asio;

class MessageStreamTest : public testing::Test {
 protected:
  ~MessageStreamTest() override { bridge.stop(); }

  // Accepts the bridge's next connection, and returns the command with which it opens.
  std::string accept() {
    socket.close();
    node.accept(socket);
    return receive();
  }
  // Empty if the bridge hung up.
  std::string receive() {
    Frame frame;
    boost::system::error_code error;
    asio::read(socket, asio::buffer(&frame, sizeof frame), error);
    if (error) return "";
    Bytes payload(frame.size);
    asio::read(socket, asio::buffer(payload));
    EXPECT_TRUE(frame.magic == kRegtestMagic && frame.matches(payload));
    return std::string(frame.command());
  }
  void send(const Frame& frame, ByteView payload) {
    asio::write(socket, std::array{asio::buffer(&frame, sizeof frame),
                                   asio::buffer(payload.data(), payload.size())});
  }

  Scratch scratch;
  asio::io_context io;
  asio::ip::tcp::acceptor node{io, {asio::ip::address_v4::loopback(), 0}};
  Socket socket{io};
  Bridge bridge{
      {.roster = deployment::create_deployment(scratch / "relays", {kRegtest, {{}}}).roster},
      {.listen = *wire::parse_endpoint("127.0.0.1"),
       .connect = {{"localhost", node.local_endpoint().port()}}}};
  std::jthread thread{[this] { bridge.run(); }};
};

TEST_F(MessageStreamTest, HangsUpOnBadFramesAndDialsAgain) {
  const Bytes version = encode(Version{}, {});
  const Frame good = Frame::of(kRegtestMagic, "version", version);
  std::array bad{good, good, good};
  bad[0].magic = {1, 2, 3, 4};
  bad[1].size = UINT32_MAX;
  bad[2].checksum = {};
  for (const Frame& frame : bad) {
    ASSERT_EQ(accept(), "version");
    send(frame, version);
    EXPECT_EQ(receive(), "");
  }
  ASSERT_EQ(accept(), "version");
  send(good, version);
  EXPECT_EQ(receive(), "verack");
}

TEST_F(MessageStreamTest, AnEncryptedOpeningGetsNoByteSoThatTheNodeFallsBack) {
  socket.connect({asio::ip::address_v4::loopback(), bridge.ports().nodes});
  asio::write(socket, asio::buffer(Bytes(64, 0xA5)));
  std::array<uint8_t, 1> byte{};
  boost::system::error_code error;
  EXPECT_EQ(asio::read(socket, asio::buffer(byte), error), 0);
}

TEST_F(MessageStreamTest, ConnectionsThatSayNothingMakeWayForANode) {
  std::deque<Socket> mute;
  const asio::ip::tcp::endpoint address(asio::ip::address_v4::loopback(), bridge.ports().nodes);
  for (int i = 0; i < 100; ++i) mute.emplace_back(io).connect(address);
  socket.connect(address);
  const Bytes version = encode(Version{}, {});
  send(Frame::of(kRegtestMagic, "version", version), version);
  EXPECT_EQ(receive(), "version");
}

}  // namespace
}  // namespace tessera::bridge
