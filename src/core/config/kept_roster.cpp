#include "config/kept_roster.h"

#include "base/error.h"
#include "base/files.h"
#include "ledger/transaction.h"

namespace tessera::config {
namespace {

// It is not signed, so it begins with its own hash.
Bytes encode(const wire::Dismissal& dismissal) {
  Bytes content;
  append_plain(content, dismissal.file_edition);
  append_plain(content, dismissal.keys.current);
  append_plain(content, dismissal.keys.next.value_or(dismissal.keys.current));
  append(content, bytes_of_text(dismissal.member));
  Bytes out;
  append_plain(out, ledger::sha256(content));
  append(out, content);
  return out;
}

std::optional<wire::Dismissal> decode_dismissal(ByteView bytes) {
  Reader in(bytes);
  const auto hash = in.get<ledger::Hash>();
  if (hash != ledger::sha256(in.rest())) return std::nullopt;
  wire::Dismissal dismissal{.file_edition = in.get<uint64_t>()};
  dismissal.keys = {in.get<wire::PublicKey>(), in.get<wire::PublicKey>()};
  dismissal.member.assign(in.rest().begin(), in.rest().end());
  return dismissal;
}

}  // namespace

// The last edition's pool list, which may be empty; the editions; after an empty item, any other
// pool list; and after another, any dismissal. Each item is behind its size.
Bytes keep_roster(const wire::Roster& roster) {
  Bytes out;
  const Bytes pools = wire::signed_pool_list(roster);
  ledger::append_sized(out, pools);
  for (const Bytes& edition : roster.editions) ledger::append_sized(out, edition);
  ledger::append_sized(out, {});
  for (const Bytes& list : roster.pool_lists) {
    if (list != pools && !list.empty()) ledger::append_sized(out, list);
  }
  if (!roster.dismissals.empty()) ledger::append_sized(out, {});
  for (const wire::Dismissal& each : roster.dismissals) ledger::append_sized(out, encode(each));
  return out;
}

Bytes read_kept(const std::filesystem::path& file) {
  return exists(file) ? read_file(file) : Bytes{};
}

wire::RosterChoice with_kept(const wire::Roster& own, ByteView kept,
                             const std::filesystem::path& kept_file, bool needs_pools) {
  Reader in(kept);
  const auto read_items = [&](std::vector<Bytes>& items) {
    for (ByteView item; !(item = ledger::read_sized(in)).empty();) {
      append(items.emplace_back(), item);
    }
  };
  wire::Roster held;
  append(held.pool_lists.emplace_back(), ledger::read_sized(in));
  read_items(held.editions);
  read_items(held.pool_lists);
  std::vector<Bytes> dismissals;
  read_items(dismissals);
  for (const Bytes& bytes : dismissals) {
    if (const auto dismissal = decode_dismissal(bytes)) held.dismissals.push_back(*dismissal);
  }
  try {
    return wire::choose_roster(own, held, needs_pools);
  } catch (const InputError& error) {
    throw InputError("{}. If the other is the mistake, stop this program and delete {}",
                     error.what(), kept_file.string());
  }
}

wire::RosterPtr if_newer(const wire::Roster& own, ByteView copy, ByteView kept) {
  const auto knowledge = [](const wire::RosterPtr& roster) {
    return std::tuple(roster->serial(), roster->dismissals.size(), roster->pools.size());
  };
  const wire::RosterPtr copied = with_kept(own, copy, {}, true).roster;
  return knowledge(copied) > knowledge(with_kept(own, kept, {}, true).roster) ? copied : nullptr;
}

}  // namespace tessera::config
