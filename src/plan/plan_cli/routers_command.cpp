// BIRD 2 configuration that pins the routes between relays, and between relays and peered pools.
//
// Each pinned neighbour gets a BGP session of its own that carries only the two ends' prefixes, at
// a preference above any ordinary session's. No route for the same prefix can then displace it,
// however short. More-specifics are other prefixes, so the ordinary sessions must call the emitted
// filter. That also guards the links that the sessions run on, since a route into one would end
// them. If a pinned session is down, traffic falls back to the ordinary routes. The files hold only
// numbers and addresses from the sheet.
#include <fmt/ranges.h>

#include "base/save_file.h"
#include "config/roster_file.h"
#include "plan_cli/commands.h"
#include "plan_cli/front_routes.h"
#include "plan_cli/roster_check.h"

namespace tessera::plan {
namespace {

using routing::Asn;

constexpr std::string_view kPreamble =
    R"(# Pinned routes of AS{asn}, written by tessera-plan routers.
#
# 1. Include this file in bird.conf, above your own filters.
# 2. Start the import filter of every other BGP session with
#      if tessera_more_specific() then reject;
#    Without it, a hijacker can take this AS's own prefix, a part of a pinned prefix, or the link
#    of a session.
# 3. Each session below needs an address pair that no other session uses.
# 4. Originate your prefixes as before. These sessions only pass them on.
# 5. What they learn has a local preference of 1000. Check that your export filters give it to
#    your customers, and to peers and providers only if that neighbour is a customer.

# This AS's prefixes and links, with their parts.
{own}
function tessera_more_specific()
{{
{tests}  return false;
}}
)";

// BIRD compares `preference` before any BGP attribute; BGP's default is 100. The local preference
// carries the choice to the AS's other routers. The pinned route hides all others, so NO_EXPORT
// would leave the AS's customers with none.
//
// A neighbour may announce parts of its prefixes, but none that is another's or a link's: hosts and
// links are often numbered from a larger prefix.
//
// A switch can stop forwarding with its ports up. The hold time finds that with nothing more in
// bird.conf, where BFD needs one instance and no second. A busy router may miss five keepalives.
// The session is then soon tried again, since the mesh is open to a hijack while it is down.
constexpr std::string_view kSession = R"(
protocol bgp tessera_as{their_asn}_{family}{suffix} {{
  local {our_router} as {our_asn};
  neighbor {their_router} as {their_asn};
  hold time 6;
  keepalive time 1;
  graceful restart off;
  connect delay time 1;
  connect retry time 5;
  error wait time 1, 5;
  {family} {{
    preference 150;
    next hop self;
    import filter {{
      if net !~ [ {their_parts} ] then reject;
      if net !~ [ {their_prefixes} ] && ({others}net ~ tessera_own_{family}) then reject;
      if bgp_path.first != {their_asn} || bgp_path.last != {their_asn} then reject;
      bgp_local_pref = 1000;
      accept;
    }};
    export filter {{
      if net !~ [ {our_prefixes} ] then reject;
      if source = RTS_BGP && bgp_path.len > 0 then reject;
      accept;
    }};
  }};
}}
)";

// The AS's own prefix may come by iBGP, which a customer's route would beat.
constexpr std::string_view kTest = R"(  if net.type = NET_IP{version} then {{
    if (net ~ [ {with_parts} ] || net ~ tessera_own_ipv{version}) &&
       net !~ [ {whole} ] then return true;
    if net ~ [ {ours} ] && source = RTS_BGP && bgp_path.len > 0 then return true;
  }}
)";

// The members of a BIRD prefix set that holds these prefixes and every part of them.
std::string with_parts(const std::set<std::string>& prefixes) {
  return fmt::format("{}+", fmt::join(prefixes, "+, "));
}

std::optional<int> link_length_at(const RouterSite& site, const Address& address) {
  const auto found = site.link_lengths.find(address);
  return found != site.link_lengths.end() ? std::optional(found->second) : std::nullopt;
}

// What goes into the bird.conf of one AS.
struct Fragment {
  void add(const RouterSite& ours, std::span<const RouterSite> sites) {
    std::set<std::string> guarded = ours.prefixes;
    std::set<std::string> links;
    for (const auto& [front, shared] : ours.fronts)
      links.merge(routes_into_link(front, front, link_length_at(ours, front)));
    for (const RouterSite& theirs : sites) {
      size_t number = 0;
      for (const auto& [our_router, their_router] : sessions_between(ours, theirs)) {
        pinned.insert(theirs.asn);
        guarded.insert(theirs.prefixes.begin(), theirs.prefixes.end());
        const std::optional<int> length = link_length_at(ours, our_router);
        links.merge(routes_into_link(our_router, their_router,
                                     length ? length : link_length_at(theirs, their_router)));
        const std::set<std::string> others = prefixes_inside(theirs, sites);
        const std::string suffix = ++number > 1 ? fmt::format("_{}", number) : "";
        sessions += fmt::format(
            kSession, fmt::arg("family", ours.ipv4 ? "ipv4" : "ipv6"), fmt::arg("suffix", suffix),
            fmt::arg("our_asn", ours.asn), fmt::arg("our_router", our_router.to_string()),
            fmt::arg("our_prefixes", with_parts(ours.prefixes)), fmt::arg("their_asn", theirs.asn),
            fmt::arg("their_router", their_router.to_string()),
            fmt::arg("their_parts", with_parts(theirs.prefixes)),
            fmt::arg("their_prefixes", fmt::to_string(fmt::join(theirs.prefixes, ", "))),
            fmt::arg("others",
                     others.empty() ? "" : fmt::format("net ~ [ {} ] || ", with_parts(others))));
      }
    }
    sessions += sessions_with_fronts(ours);
    std::string link_lines;
    for (const std::string& link : links) link_lines += ",\n  " + link;
    own_sets += fmt::format("define tessera_own_ipv{} = [\n  {}{}\n];\n", ours.ipv4 ? 4 : 6,
                            with_parts(ours.prefixes), link_lines);
    tests += fmt::format(kTest, fmt::arg("version", ours.ipv4 ? 4 : 6),
                         fmt::arg("with_parts", with_parts(guarded)),
                         fmt::arg("ours", fmt::to_string(fmt::join(ours.prefixes, ", "))),
                         fmt::arg("whole", fmt::to_string(fmt::join(guarded, ", "))));
  }

  std::string own_sets;
  std::string tests;
  std::string sessions;
  std::set<Asn> pinned;
};

}  // namespace

Output RoutersCommand::run() const {
  const std::vector<RouterSite> all = read_router_sites(sites);
  std::set<Asn> asns;
  for (const RouterSite& site : all) asns.insert(site.asn);

  std::vector<std::string> notes;
  if (roster) notes = check_against(all, *config::load_roster(*roster));

  std::filesystem::create_directories(out);
  Output output{{{"files", Json::array()}}};
  Table table{{"File", "Own prefixes", "Pins the routes to"}};
  for (const Asn asn : asns) {
    Fragment fragment;
    size_t prefixes = 0;
    for (const RouterSite& site : all) {
      if (site.asn != asn) continue;
      fragment.add(site, all);
      prefixes += site.prefixes.size();
    }
    const auto path = std::filesystem::path(out) / fmt::format("AS{}.conf", asn);
    save_file(path, bytes_of_text(fmt::format(kPreamble, fmt::arg("asn", asn),
                                              fmt::arg("own", fragment.own_sets),
                                              fmt::arg("tests", fragment.tests)) +
                                  fragment.sessions));
    const std::vector pinned(fragment.pinned.begin(), fragment.pinned.end());
    output.json["files"].push_back(
        {{"asn", asn}, {"path", path.string()}, {"prefixes", prefixes}, {"pinned", pinned}});
    table.push_back(
        {path.string(), std::to_string(prefixes), pinned.empty() ? "nobody" : as_list(pinned)});
  }
  for (const RouterSite& site : all) {
    for (const auto& [front, shared] : site.fronts) {
      const auto path = std::filesystem::path(out) /
                        fmt::format("AS{}-front-{}.conf", site.asn, front.to_string());
      save_file(path, bytes_of_text(file_of_front(site, front)));
      output.json["front_files"].push_back(
          {{"asn", site.asn}, {"front", front.to_string()}, {"path", path.string()}});
      table.push_back({path.string(), std::to_string(shared.size()), "nobody"});
    }
  }
  output.text = render(table) + "\nEach file starts with the steps to install it.\n";
  if (!roster) return output;
  const auto path = std::filesystem::path(out) / "roas.json";
  save_file(path, bytes_of_text(roas_of(all, wall_now()).dump(2) + "\n"));
  output.json.update({{"roas", path.string()}, {"notes", notes}});
  output.text += fmt::format(
      "The sheet has every address of the roster. Have each prefix's holder sign its ROA in {}.\n",
      path.string());
  for (const std::string& note : notes) output.text += fmt::format("Note: {}.\n", note);
  return output;
}

}  // namespace tessera::plan
