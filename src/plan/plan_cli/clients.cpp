#include "plan_cli/clients.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>

#include "base/error.h"
#include "routing/sheet.h"

namespace tessera::plan {
namespace {

using routing::Sheet;

struct Columns {
  explicit Columns(const Sheet& sheet)
      : name(sheet.find_column({"name", "pool"})),
        own_as(sheet.find_column({"own_as"})),
        own_prefix(sheet.find_column({"own_24"})),
        family(sheet.find_column({"family"})),
        length(sheet.find_column({"length"})) {}

  std::optional<size_t> name;
  std::optional<size_t> own_as;
  std::optional<size_t> own_prefix;
  std::optional<size_t> family;
  std::optional<size_t> length;
};

std::optional<size_t> default_weight(const Sheet& sheet, Weight preference) {
  auto first = sheet.find_column({"nodes"});
  auto second = sheet.find_column({"hash_percent", "hash_power", "hash_share", "hashrate", "hash"});
  if (preference == Weight::kHashPowerFirst) std::swap(first, second);
  if (first || second) return first ? first : second;
  return sheet.find_column({"weight"});
}

// Such a column may hold the weights, or ranks or years, and either guess gives wrong shares.
void refuse_spare_numbers(const Sheet& sheet, const std::vector<size_t>& spare,
                          const std::filesystem::path& path) {
  for (const size_t column : spare) {
    const auto is_number = [&](const Sheet::Row& row) {
      return row.cells[column].find_first_of("0123456789.") == 0;
    };
    if (std::ranges::none_of(sheet.rows(), is_number)) continue;
    if (sheet.headings()[column].empty())
      sheet.fail(
          fmt::format("column {} holds numbers; give it a heading, or delete it", column + 1));
    throw InputError(
        "{}: if the column {:?} holds the weights, name it with --weight; to count each row once, "
        "delete it",
        path.string(), sheet.headings()[column]);
  }
}

bool names_a_sum(const std::string& cell) {
  const std::string name = cell.substr(0, cell.find_last_not_of(": ") + 1);
  return std::ranges::any_of(std::array{"total", "totals", "grand total", "subtotal", "sum"},
                             [&](const char* word) { return boost::iequals(name, word); });
}

// A spreadsheet adds up the AS numbers too, which gives what looks like one. That shows the row in
// any language.
void refuse_sums(const Sheet& sheet, std::optional<size_t> weights, const routing::AsGraph& graph) {
  constexpr std::string_view kProblem = "this looks like the sum of the other rows; delete it";
  uint64_t all_asns = 0;
  double all_weights = 0;
  for (const Sheet::Row& row : sheet.rows()) {
    if (std::ranges::any_of(row.cells, names_a_sum)) sheet.fail(row, kProblem);
    all_asns += sheet.asn(row);
    all_weights += weights ? sheet.amount(row, *weights) : 0;
  }
  if (sheet.rows().size() < 3) return;
  constexpr double kRounding = 0.01;
  for (const Sheet::Row& row : sheet.rows()) {
    if (2 * uint64_t{sheet.asn(row)} != all_asns) continue;
    if (weights ? std::abs(2 * sheet.amount(row, *weights) - all_weights) <= kRounding * all_weights
                : !graph.find(sheet.asn(row)))
      sheet.fail(row, kProblem);
  }
}

}  // namespace

routing::Demand Clients::demand() const {
  std::map<routing::AsId, double> weights;
  for (const Client& client : known) weights[client.site.as] += client.weight;
  return routing::Demand(weights);
}

Clients read_clients(const std::filesystem::path& path, const routing::AsGraph& graph,
                     const std::optional<std::string>& column, Weight preference) {
  const Sheet sheet(path);
  const Columns columns(sheet);
  const auto weights = column ? sheet.column(*column) : default_weight(sheet, preference);
  const std::vector<size_t> spare = sheet.name_unused_columns();
  if (!weights) refuse_spare_numbers(sheet, spare, path);
  refuse_sums(sheet, weights, graph);
  Clients clients{.weighted_by = weights ? sheet.headings()[*weights] : "rows"};
  for (const Sheet::Row& row : sheet.rows()) {
    const routing::Asn asn = sheet.asn(row);
    const double weight = weights ? sheet.amount(row, *weights) : 1;
    clients.total_weight += weight;
    const auto as = graph.find(asn);
    if (!as) {
      clients.unknown[asn] += weight;
      continue;
    }
    const routing::PoolSite site{*as, sheet.yes_or_no(row, columns.own_as).value_or(false),
                                 sheet.yes_or_no(row, columns.own_prefix).value_or(false)};
    clients.known.push_back({columns.name ? row.cells[*columns.name] : "", site, weight});
  }
  if (std::ranges::none_of(clients.known, [](const Client& client) { return client.weight > 0; })) {
    throw InputError("{}: no row has both a weight above zero and an AS of the topology",
                     path.string());
  }
  if (columns.length && weights) clients.census = routing::read_census(sheet, *weights, graph);
  return clients;
}

}  // namespace tessera::plan
