#include "tcp/socks5.h"

#include <gmock/gmock.h>

namespace tessera::tcp {
namespace {

// What the client sends to a proxy that says this, in hexadecimal; or why it gives up.
std::string talk(std::string_view proxy, const wire::HostPort& server, std::string_view replies) {
  const Bytes bytes = from_hex(replies).value();
  Reader in(bytes);
  std::string sent;
  try {
    ask_proxy(Proxy::parse(proxy).value(), server, [&](ByteView request, size_t size) {
      sent += to_hex(request);
      Bytes reply(size);
      copy_bytes(in.take(size), reply);
      return reply;
    });
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  EXPECT_TRUE(in.finished());
  return sent;
}

TEST(Socks5, NamesGoAsNamesAndAddressesAsAddresses) {
  EXPECT_EQ(talk("socks5://p:1", {"ab", 443}, "050005000001000000000000"),
            "0501000501000302616201bb");
  EXPECT_EQ(talk("socks5h://p:1", {"192.0.2.1", 1}, "05000500000301610000"),
            "05010005010001c00002010001");
  EXPECT_EQ(talk("socks5://u:@:@[::1]:1", {"::2", 1}, "0502010005000004" + std::string(36, '0')),
            "0502020001017502403a05010004" + std::string(31, '0') + "20001");
}

TEST(Socks5, ARefusalIsExplained) {
  const wire::HostPort server{"a", 1};
  EXPECT_EQ(talk("socks5://p:1", server, "4854"), "the proxy does not speak SOCKS5");
  EXPECT_EQ(talk("socks5://p:1", server, "05ff"), "the proxy wants a user and a password");
  EXPECT_EQ(talk("socks5://u:v@p:1", server, "05020101"),
            "the proxy refuses the user and password");
  EXPECT_THAT(talk("socks5://p:1", server, "050005050001"), testing::EndsWith("was refused"));
  EXPECT_THAT(talk("socks5://p:1", server, "050005f00001"), testing::EndsWith("code 240"));
}

TEST(Socks5, AUserAndAPasswordArePercentDecoded) {
  const Proxy proxy = Proxy::parse("socks5://a%3Ab:p%40ss%25%zz%-1%4@p:1").value();
  EXPECT_EQ(proxy.user, "a:b");
  EXPECT_EQ(proxy.password, "p@ss%%zz%-1%4");
}

TEST(Socks5, OtherUrlsAreNoProxies) {
  for (const char* url :
       {"", "p:1", "http://p:1", "socks5://p", "socks5://p:0", "socks5://u@p:1", "socks5://:v@p:1"})
    EXPECT_FALSE(Proxy::parse(url)) << url;
}

}  // namespace
}  // namespace tessera::tcp
