// Changes a roster file in place, and keeps its comments, layout, line ends and permissions.
//
// Each change is read back and compared with what was meant before the file is replaced. A change
// that would make the roster inconsistent throws InputError and leaves the file alone. Editors of
// one roster take turns.
#pragma once

#include <variant>

#include "base/files.h"
#include "config/toml.h"
#include "wire/roster.h"

namespace tessera::config {

// A relay by its id, or a pool by its name.
using Member = std::variant<wire::RelayId, std::string>;

class RosterEditor {
 public:
  explicit RosterEditor(const std::filesystem::path& file);

  const wire::Roster& roster() const { return roster_; }

  // What sign() would sign. See roster_diff.h.
  std::vector<std::string> unsigned_changes() const;

  void add(const wire::RosterRelay& relay);
  void add(const wire::RosterPool& pool);
  void remove(const Member& member);
  void set_next_key(const Member& member, const wire::PublicKey& key);
  // The next key becomes the only one.
  void promote(const Member& member);
  void set_snapshot(const wire::RosterSnapshot& snapshot);
  // An empty list leaves those addresses as they are.
  void move(wire::RelayId relay, const std::vector<wire::Endpoint>& addresses,
            const std::vector<wire::Endpoint>& mesh_addresses);

  // A quorum that is a majority rises with the number of signers. Until that is signed, a removal
  // takes it back.
  void add_signer(const wire::PublicKey& key);
  void remove_signer(const wire::PublicKey& key);
  void set_quorum(uint32_t signers);
  // See sign_roster().
  void sign(const wire::SecretKey& key);

 private:
  Table document() const;
  Value table_of(const Member& member) const;
  wire::KeyPair& keys_of(const Member& member);
  void append(std::string_view table);
  void replace(const Value& value, std::string_view text);
  void rewrite(const Value& old, std::string_view key, std::string_view value);
  bool states_quorum() const;
  void save_signing(bool with_quorum = true);
  void erase_table(const Value& table);
  void erase_but_comments(uint32_t first_line, uint32_t last_line);
  void erase(uint32_t first_line, uint32_t last_line);
  std::string text() const;
  void note_signed_pools();
  void save();

  std::filesystem::path file_;
  Descriptor lock_;
  std::vector<std::string> lines_;  // Without their ends.
  std::string line_end_ = "\n";
  wire::Roster roster_;                                        // What the lines should mean.
  std::optional<std::vector<wire::RosterPool>> signed_pools_;  // as the file first showed them
};

}  // namespace tessera::config
