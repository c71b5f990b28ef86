// The state directory's `risk`: the safe block, and what holds it. The file's room
// is taken at the start and it is overwritten in place, so a hold is kept on a full disk too.
#pragma once

#include "base/durable.h"
#include "client/risk.h"

namespace tessera::runner {

class RiskFile {
 public:
  // A file that is missing, torn or unreadable holds no safe block, and the relays tell the rest.
  explicit RiskFile(const std::filesystem::path& directory);

  const client::RiskWatch::Memory& stored() const { return stored_; }
  // A rise is not synced, since to lose it only holds deposits for seconds. If this fails, the
  // next call makes up for it.
  void write(const client::RiskWatch::Memory& memory);

 private:
  Folder folder_;
  client::RiskWatch::Memory stored_;
  std::optional<client::RiskWatch::Memory> written_;
};

}  // namespace tessera::runner
