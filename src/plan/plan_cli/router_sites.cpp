#include "plan_cli/router_sites.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <boost/algorithm/string.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <charconv>
#include <functional>

#include "routing/sheet.h"

namespace tessera::plan {
namespace {

namespace ip = boost::asio::ip;
using routing::Asn;
using routing::Sheet;

// The longest prefixes that the Internet passes on.
constexpr int kLongestV4 = 24;
constexpr int kLongestV6 = 48;
// A link of unknown size is taken to be no larger. The largest exchanges have a /20 and a /64.
constexpr int kLargestLinkV4 = 16;
constexpr int kLargestLinkV6 = 48;
// 64 relays with 8 prefixes of each family take a fifth. Work grows with the square.
constexpr size_t kMostEntries = 5000;

std::vector<std::string> words_of(const std::string& cell) {
  std::vector<std::string> words;
  boost::split(words, cell, [](char c) {
    return std::string_view(" ,;\r\n").find(c) != std::string_view::npos;
  });
  std::erase(words, "");
  return words;
}

int bits_of(const Address& address) { return address.is_v4() ? 32 : 128; }

// Whether packets can be routed to it. BIRD reads the start of ::/8 as IPv4.
bool is_unicast(const Address& address) {
  if (address.is_v4()) {
    const uint8_t first = address.to_v4().to_bytes()[0];
    return first != 0 && !address.is_loopback() && first < 224;
  }
  const ip::address_v6 v6 = address.to_v6();
  return v6.to_bytes()[0] != 0 && !v6.is_multicast() && !v6.is_link_local();
}

// As a prefix of full length, which `text` may leave out.
template <class Network>
std::optional<std::string> host_in(const RouterSite& site, std::string text, int prefix_length) {
  const std::string whole = site.ipv4 ? "/32" : "/128";
  if (text.ends_with(whole)) text.resize(text.size() - whole.size());
  boost::system::error_code error;
  const auto address = decltype(Network().address())::from_string(text, error);
  if (error || text.find('%') != std::string::npos ||
      !site.prefixes.contains(Network(address, prefix_length).canonical().to_string()))
    return std::nullopt;
  return address.to_string() + whole;
}

class SiteReader {
 public:
  explicit SiteReader(const std::filesystem::path& path) : sheet_(path) {
    sheet_.name_unused_columns();
  }

  std::vector<RouterSite> read() {
    const auto is_front = [&](const Sheet::Row& row) {
      return boost::iequals(row.cells[role_], "front");
    };
    for (const Sheet::Row& row : sheet_.rows()) {
      if (!is_front(row)) add(row);
    }
    for (const Sheet::Row& row : sheet_.rows()) {
      if (is_front(row)) add_front(row);
    }
    std::vector<RouterSite> sites;
    for (const auto& [key, gathered] : sites_) {
      const auto& [site, row] = gathered;
      if (site.prefixes.empty()) sheet_.fail(*row, prefix_, "a prefix, here or in another row");
      if (site.routers.empty()) sheet_.fail(*row, router_, "an IP address, here or in another row");
      sites.push_back(site);
    }
    for (const auto& [asn, row] : named_) {
      if (!sites_.contains({asn, false}) && !sites_.contains({asn, true})) {
        sheet_.fail(*row, fmt::format("peers_with names AS{}, which has no row", asn));
      }
    }
    return sites;
  }

 private:
  void add(const Sheet::Row& row) {
    const std::vector<std::string> prefixes = words_of(row.cells[prefix_]);
    const std::optional<Address> router = read_router(row);
    const bool ipv4 = router ? router->is_v4() : row.cells[prefix_].find(':') == std::string::npos;
    RouterSite& site = site_of(row, ipv4);
    for (const std::string& text : prefixes) {
      boost::system::error_code error;
      const std::string prefix =
          ipv4 ? checked(row, site, ip::make_network_v4(text, error), error, kLongestV4)
               : checked(row, site, ip::make_network_v6(text, error), error, kLongestV6);
      claim(row, prefix, site.asn);
      site.prefixes.insert(prefix);
    }
    const std::set<Asn> peers = read_peers(row);
    if (router) {
      claim(row, router->to_string(), site.asn);
      site.routers[*router].insert(peers.begin(), peers.end());
      read_link_length(row, *router, site);
    } else if (!peers.empty()) {
      sheet_.fail(row, router_, "the address at which it meets those of peers_with");
    }
  }

  void add_front(const Sheet::Row& row) {
    const std::optional<Address> own = read_router(row);
    if (!own) sheet_.fail(row, router_, "the front's own address on its router's link");
    const auto found = sites_.find({sheet_.asn(row), !own->is_v4()});
    if (found == sites_.end() || !found->second.first.relay)
      sheet_.fail(row, "a front needs a relay's row of the same AS and address family");
    RouterSite& site = found->second.first;
    if (site.routers.contains(*own))
      sheet_.fail(row, router_, "the front's address, not its router's");
    claim(row, own->to_string(), site.asn);
    read_link_length(row, *own, site);
    std::vector<std::string> shared = words_of(row.cells[prefix_]);
    shared.resize(std::max<size_t>(shared.size(), 1));
    for (const std::string& text : shared) {
      const auto host = site.ipv4 ? host_in<ip::network_v4>(site, text, kLongestV4)
                                  : host_in<ip::network_v6>(site, text, kLongestV6);
      if (!host)
        sheet_.fail(row, prefix_, "one address in a prefix of its relay, such as 192.0.2.1/32");
      claim(row, *host, site.asn);
      site.fronts[*own].insert(*host);
    }
  }

  RouterSite& site_of(const Sheet::Row& row, bool ipv4) {
    const Asn asn = sheet_.asn(row);
    if (asn == 0) sheet_.fail(row, sheet_.asn_column(), "an AS number other than 0");
    const std::string role = boost::to_lower_copy(row.cells[role_]);
    if (role != "relay" && role != "pool") sheet_.fail(row, role_, "front, relay or pool");
    auto& [site, first] =
        sites_.try_emplace({asn, !ipv4}, RouterSite{asn, role == "relay", ipv4}, &row)
            .first->second;
    if (site.relay != (role == "relay")) {
      sheet_.fail(row, fmt::format("AS{} has another role on line {}", asn, first->line));
    }
    return site;
  }

  std::optional<Address> read_router(const Sheet::Row& row) const {
    const std::string& text = row.cells[router_];
    if (text.empty()) return std::nullopt;
    boost::system::error_code error;
    Address router = ip::make_address(text.substr(0, text.find('/')), error);
    if (!error && router.is_v6() && router.to_v6().is_link_local()) {
      sheet_.fail(row, router_, "a global or unique local address, not a link-local one");
    }
    if (error || text.find('%') != std::string::npos || !is_unicast(router)) {
      sheet_.fail(row, router_, "an IP address at which a neighbour can reach the router");
    }
    return router;
  }

  void read_link_length(const Sheet::Row& row, const Address& address, RouterSite& site) const {
    const std::string& text = row.cells[router_];
    const size_t slash = text.find('/');
    if (slash == std::string::npos) return;
    int length = 0;
    const char* end = text.data() + text.size();
    const int bits = bits_of(address);
    if (std::from_chars(text.data() + slash + 1, end, length).ptr != end || length < bits / 4 ||
        length >= bits || site.link_lengths.try_emplace(address, length).first->second != length) {
      sheet_.fail(row, router_,
                  fmt::format("an address with its link's one prefix length, from /{} to /{}",
                              bits / 4, bits - 1));
    }
  }

  template <class Network>
  std::string checked(const Sheet::Row& row, const RouterSite& site, const Network& network,
                      const boost::system::error_code& error, int longest) const {
    if (!error && network != network.canonical()) {
      sheet_.fail(row, prefix_, "the start of a prefix, as in " + network.canonical().to_string());
    }
    if (error || !is_unicast(network.address()) ||
        row.cells[prefix_].find('%') != std::string::npos) {
      sheet_.fail(row, prefix_,
                  "a prefix such as 192.0.2.0/24, of the same family as the router's address");
    }
    if (site.relay && network.prefix_length() != longest) {
      sheet_.fail(row, prefix_,
                  fmt::format("a /{} for a relay: shorter can be hijacked in parts, and longer "
                              "does not spread",
                              longest));
    }
    return network.to_string();
  }

  std::set<Asn> read_peers(const Sheet::Row& row) {
    std::set<Asn> peers;
    if (!peers_with_) return peers;
    for (const std::string& word : words_of(row.cells[*peers_with_])) {
      if (boost::iequals(word, "AS")) continue;  // Of "AS 13335".
      const auto asn = routing::parse_asn(word);
      if (!asn) sheet_.fail(row, *peers_with_, "AS numbers with spaces between them");
      peers.insert(*asn);
      named_.try_emplace(*asn, &row);
    }
    return peers;
  }

  void claim(const Sheet::Row& row, const std::string& prefix_or_address, Asn asn) {
    const Asn owner = owners_.try_emplace(prefix_or_address, asn).first->second;
    if (owner != asn) sheet_.fail(row, fmt::format("AS{} has {} too", owner, prefix_or_address));
    if (owners_.size() > kMostEntries) {
      sheet_.fail(row, fmt::format("the limit is {} prefixes and addresses", kMostEntries));
    }
  }

  Sheet sheet_;
  size_t role_ = sheet_.column("role");
  size_t prefix_ = sheet_.column("prefix");
  size_t router_ = sheet_.column("router");
  std::optional<size_t> peers_with_ = sheet_.find_column({"peers_with"});
  // By AS, then IPv4 before IPv6. Each with its first row.
  std::map<std::pair<Asn, bool>, std::pair<RouterSite, const Sheet::Row*>> sites_;
  std::map<Asn, const Sheet::Row*> named_;
  std::map<std::string, Asn> owners_;
};

// Links that name the other site come first, then those that name nobody. A relay's lists need not
// name pools, which say for themselves whom they meet.
std::vector<Address> routers_facing(const RouterSite& site, const RouterSite& other) {
  std::vector<Address> naming;
  std::vector<Address> open;
  std::vector<Address> all;
  for (const auto& [router, peers] : site.routers) {
    if (peers.contains(other.asn)) naming.push_back(router);
    if (peers.empty()) open.push_back(router);
    all.push_back(router);
  }
  if (!naming.empty()) return naming;
  return other.relay ? open : all;
}

int shared_bits(const Address& a, const Address& b) {
  const auto bytes = [](const Address& address) {
    return (address.is_v4() ? ip::make_address_v6(ip::v4_mapped, address.to_v4()) : address.to_v6())
        .to_bytes();
  };
  const auto first = bytes(a);
  const auto second = bytes(b);
  const auto [x, y] = std::ranges::mismatch(first, second);
  const auto whole = static_cast<int>(8 * (x - first.begin()));
  return x == first.end() ? whole : whole + std::countl_zero(static_cast<uint8_t>(*x ^ *y));
}

const Address& nearest(const std::vector<Address>& addresses, const Address& to) {
  return *std::ranges::max_element(
      addresses, {}, [&](const Address& address) { return shared_bits(address, to); });
}

}  // namespace

std::vector<RouterSite> read_router_sites(const std::filesystem::path& path) {
  return SiteReader(path).read();
}

std::set<std::string> prefixes_inside(const RouterSite& site, std::span<const RouterSite> sites) {
  const auto is_part = [&](const std::string& part, const std::string& whole) {
    return site.ipv4 ? ip::make_network_v4(part).is_subnet_of(ip::make_network_v4(whole))
                     : ip::make_network_v6(part).is_subnet_of(ip::make_network_v6(whole));
  };
  std::set<std::string> inside;
  for (const RouterSite& other : sites) {
    if (other.asn == site.asn || other.ipv4 != site.ipv4) continue;
    for (const std::string& prefix : other.prefixes) {
      if (std::ranges::any_of(site.prefixes, std::bind_front(is_part, prefix)))
        inside.insert(prefix);
    }
  }
  return inside;
}

std::set<std::string> routes_into_link(const Address& ours, const Address& theirs,
                                       std::optional<int> length) {
  const int bits = bits_of(ours);
  const int shortest = length.value_or(ours.is_v4() ? kLargestLinkV4 : kLargestLinkV6);
  const int shared = shared_bits(ours, theirs) - (128 - bits);
  // Ends that are far apart are those of a point-to-point link.
  const auto known = static_cast<uint16_t>(length.value_or(shared >= shortest ? shared : bits));
  std::set<std::string> members;
  for (const Address& end : {ours, theirs}) {
    const std::string prefix = end.is_v4()
                                   ? ip::network_v4(end.to_v4(), known).canonical().to_string()
                                   : ip::network_v6(end.to_v6(), known).canonical().to_string();
    members.insert(fmt::format("{}{{{},{}}}", prefix, shortest, bits));
  }
  return members;
}

std::vector<std::pair<Address, Address>> sessions_between(const RouterSite& ours,
                                                          const RouterSite& theirs) {
  std::vector<std::pair<Address, Address>> sessions;
  if (ours.asn == theirs.asn || ours.ipv4 != theirs.ipv4 || (!ours.relay && !theirs.relay)) {
    return sessions;
  }
  const std::vector<Address> here = routers_facing(ours, theirs);
  const std::vector<Address> there = routers_facing(theirs, ours);
  if (there.empty()) return sessions;
  for (const Address& router : here) {
    const Address& other = nearest(there, router);
    if (nearest(here, other) == router) sessions.emplace_back(router, other);
  }
  return sessions;
}

}  // namespace tessera::plan
