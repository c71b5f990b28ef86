// A small file in the state directory that is replaced whole. It is written on a thread of its own,
// since a slow disk must not hold up the pool's calls. A fault is logged, and stops nothing.
#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "runner/worker.h"

namespace tessera::bridge {

class KeptFile {
 public:
  // With no `state`, it keeps nothing. `subject` ends the sentence "The bridge forgets ...".
  KeptFile(const std::filesystem::path& state, std::string_view name, std::string subject);

  template <class Items>
  void read_into(Items& items) const {
    using Each = typename Items::value_type;
    const Bytes bytes = read();
    for (Reader in(bytes); in.rest().size() >= sizeof(Each);) items.push_back(in.get<Each>());
  }
  template <class Items>
  void keep(const Items& items) {
    Bytes bytes;
    for (const auto& item : items) append_plain(bytes, item);
    write(bytes);
  }

 private:
  Bytes read() const;
  void write(ByteView content);

  const std::filesystem::path path_;
  const std::string subject_;
  std::optional<runner::Worker> writer_;
};

}  // namespace tessera::bridge
