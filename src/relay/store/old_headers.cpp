#include "store/old_headers.h"

#include <fmt/format.h>

#include <ranges>
#include <utility>

namespace tessera::store {
namespace {

constexpr std::string_view kPrefix = "headers-";

std::string file_ending_at(ledger::Height height) {
  return fmt::format("{}{:010}", kPrefix, height);
}

// Nothing if it is damaged, or has no header.
std::optional<OldHeaders> read_file(const Records& records, const std::string& name) {
  const Bytes bytes = records.read(name, 0, RecordKind::headers).value_or(Bytes{});
  Reader reader(bytes);
  OldHeaders run{reader.get<ledger::Anchor>()};
  run.headers.resize(reader.rest().size() / sizeof(ledger::Header));
  for (ledger::Header& header : run.headers) header = reader.get<ledger::Header>();
  return run.headers.empty() ? std::nullopt : std::optional(std::move(run));
}

}  // namespace

void save_old_headers(const Records& records, const ledger::Anchor& old_base,
                      const ledger::Entry* new_base) {
  // An earlier try may have left no room for a second copy.
  const std::optional<OldHeaders> saved = read_file(records, file_ending_at(new_base->height));
  if (saved && saved->start == old_base && saved->headers.back() == new_base->header) return;
  Bytes bytes;
  append_plain(bytes, old_base);
  for (ledger::Height height = old_base.height + 1; height <= new_base->height; ++height) {
    append_plain(bytes, ledger::HeaderTree::ancestor(new_base, height)->header);
  }
  records.replace(file_ending_at(new_base->height), {{RecordKind::headers, bytes}});
}

OldHeaders read_old_headers(const Records& records, const ledger::Anchor& base, Workers& readers) {
  const std::vector<std::string> names = records.disk().list(kPrefix);
  std::vector<std::optional<OldHeaders>> runs(names.size());
  readers.in_parallel(names.size(), [&](size_t i) { runs[i] = read_file(records, names[i]); });

  OldHeaders old{base, {}};
  std::vector<const OldHeaders*> linked;
  for (size_t i = names.size(); i-- > 0;) {
    if (names[i] != file_ending_at(old.start.height)) continue;
    if (!runs[i] || runs[i]->headers.back() != old.start.header) break;
    linked.push_back(&*runs[i]);
    old.start = runs[i]->start;
  }
  old.headers.reserve(base.height - old.start.height);
  for (const OldHeaders* run : std::views::reverse(linked)) {
    old.headers.insert(old.headers.end(), run->headers.begin(), run->headers.end());
  }
  return old;
}

std::optional<ledger::Anchor> last_of_old_headers(const Records& records,
                                                  const ledger::ChainParams& params) {
  const std::vector<std::string> names = records.disk().list(kPrefix);
  const std::optional<OldHeaders> run =
      names.empty() ? std::nullopt : read_file(records, names.back());
  if (!run) return std::nullopt;
  ledger::HeaderTree tree(params, run->start);
  for (const ledger::Header& header : run->headers) tree.add_checked(header, header.hash());
  return tree.anchor_at(tree.best());
}

size_t mend_old_headers(const Records& records, const ledger::Entry* base,
                        const std::function<ledger::Anchor(const ledger::Entry*)>& anchor_at,
                        const Pace& pace) {
  const std::vector<std::string> names = records.disk().list(kPrefix);
  size_t mended = 0;
  for (const ledger::Entry* end = base; end != nullptr && end->parent != nullptr;) {
    if (const auto run = read_file(records, file_ending_at(end->height))) {
      pace(run->headers.size() * sizeof(ledger::Header));
      end = ledger::HeaderTree::ancestor(end, run->start.height);
      continue;
    }
    const ledger::Entry* start = end->parent;
    while (start->parent && !std::ranges::binary_search(names, file_ending_at(start->height))) {
      start = start->parent;
    }
    save_old_headers(records, anchor_at(start), std::exchange(end, start));
    ++mended;
  }
  return mended;
}

}  // namespace tessera::store
