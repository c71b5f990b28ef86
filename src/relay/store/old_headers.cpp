#include "store/old_headers.h"

#include <fmt/format.h>

namespace tessera::store {
namespace {

std::string file_ending_at(ledger::Height height) { return fmt::format("headers-{:010}", height); }

}  // namespace

void save_old_headers(const Records& records, const ledger::Anchor& old_base,
                      const ledger::Entry* new_base) {
  Bytes bytes;
  append_plain(bytes, old_base);
  for (ledger::Height height = old_base.height + 1; height <= new_base->height; ++height) {
    append_plain(bytes, ledger::HeaderTree::ancestor(new_base, height)->header);
  }
  records.replace(file_ending_at(new_base->height), {{RecordKind::headers, bytes}});
}

OldHeaders read_old_headers(const Records& records, const ledger::Anchor& base) {
  OldHeaders old{base, {}};
  while (const auto bytes =
             records.read(file_ending_at(old.start.height), 0, RecordKind::headers)) {
    Reader reader(*bytes);
    const auto start = reader.get<ledger::Anchor>();
    std::vector<ledger::Header> run;
    while (!reader.rest().empty()) run.push_back(reader.get<ledger::Header>());
    if (run.empty() || run.back() != old.start.header) break;
    old.headers.insert(old.headers.end(), run.rbegin(), run.rend());
    old.start = start;
  }
  std::ranges::reverse(old.headers);
  return old;
}

}  // namespace tessera::store
