#include "daemon/overview_commands.h"

#include <charconv>

#include "base/error.h"
#include "base/save_file.h"
#include "daemon/commands.h"
#include "daemon/overview_desk.h"
#include "overview/views/document.h"
#include "overview/views/page.h"
#include "overview/views/paths_view.h"
#include "overview/views/watchlist.h"

namespace tessera::daemon {
namespace {

using overview::Json;
using overview::Record;

int with_record(const std::filesystem::path& config_file, std::string_view page,
                const std::function<void(const Record&)>& use) {
  return ask_relay(config_file, {.target = std::string(page)}, 30s, [&](const std::string& body) {
    const std::optional<Record> record = overview::parse_record(bytes_of_text(body));
    if (!record) throw InputError("the running relay is of another release; restart it first");
    use(*record);
    return EXIT_SUCCESS;
  });
}

void print(const Looking& looking, const Json& json, const overview::Document& document) {
  fmt::print("{}", looking.as_json ? overview::to_text(json) + '\n' : for_terminal(document));
}

}  // namespace

Duration parse_since(const std::string& text) {
  const std::map<std::string_view, Duration> units{
      {"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", 24h}, {"w", 7 * 24h}};
  double count = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  const auto unit = units.find(rest);
  if (error != std::errc{} || unit == units.end() || !(count > 0))
    throw InputError("--since must be a span such as 90s, 15m, 12h or 7d, not {:?}", text);
  return from_seconds(std::min(count * to_seconds(unit->second), to_seconds(overview::kHistory)));
}

int show_incidents(const Looking& looking, Duration span) {
  return with_record(looking.config_file, kFindingsPage, [&](const Record& record) {
    const Json found{{"incidents", incidents_of(record, span)}};
    print(looking, found, overview::describe_incidents(found["incidents"]));
  });
}

int show_paths(const Looking& looking) {
  return ask_relay(looking.config_file, {.target = std::string(kPathsPage)}, 30s,
                   [&](const std::string& body) {
                     const Json paths = Json::parse(body);
                     print(looking, {{"paths", paths}}, overview::describe_paths(paths));
                     return EXIT_SUCCESS;
                   });
}

int show_block(const Looking& looking, const std::string& hash) {
  const std::optional<ledger::Hash> parsed = ledger::Hash::from_hex(hash);
  if (!parsed) throw InputError("a block's hash is 64 hexadecimal digits, not {:?}", hash);
  return with_record(looking.config_file, kFindingsPage,
                     [&, block = *parsed](const Record& record) {
                       const std::optional<Json> found = block_of(record, block);
                       if (!found) {
                         throw InputError(
                             "the relay has no times of block {}: it keeps those of the last {} "
                             "valid blocks, and of "
                             "each earlier hour's {} slowest",
                             hash, overview::BlockLog::kRecent, overview::BlockLog::kWorstOfHour);
                       }
                       print(looking, *found, overview::describe_block(*found));
                     });
}

int show_report(const Looking& looking, Duration span, const std::filesystem::path& page) {
  return with_record(looking.config_file, kFindingsPage, [&](const Record& record) {
    const Json report = report_of(record, span);
    if (!page.empty()) save_file(page, bytes_of_text(overview::page_of(report)));
    print(looking, report, overview::describe_report(report));
  });
}

int show_watchlist(const std::filesystem::path& config_file, size_t most_of_nodes) {
  return with_record(config_file, kPrefixesPage, [&](const Record& record) {
    fmt::print("{}", watchlist_of(record, most_of_nodes));
  });
}

}  // namespace tessera::daemon
