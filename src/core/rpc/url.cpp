#include "rpc/url.h"

#include <regex>

#include "base/error.h"

namespace tessera::rpc {

Url parse_url(const std::string& text, std::string_view what) {
  if (text.find('@') != std::string::npos) {
    throw InputError("{} must not hold a password; put it in the credentials file", what);
  }
  static const std::regex kForm(R"(http://([^/]{1,300})(/[!-~]{0,2000})?)", std::regex::icase);
  std::smatch parts;
  const auto server =
      std::regex_match(text, parts, kForm) ? monitor::HostPort::parse(parts[1]) : std::nullopt;
  if (!server) throw InputError("{} must look like http://127.0.0.1:8332, not \"{}\"", what, text);
  return {*server, parts[2].matched ? parts[2].str() : "/"};
}

}  // namespace tessera::rpc
