// Lets many clients share memory and checks, as long as what they received is identical.
//
// Every byte that a client writes is compared with the true one, and every offset must have been
// written. Only then does the client get the true block without hashing it again. At the first
// difference, or with a gap, it gets a copy of its own, and the real checks run on that.
#pragma once

#include "swarm/known_blocks.h"
#include "swarm/setup.h"
#include "transfer/assembler.h"

namespace tessera::swarm {

// Checks the signature of each distinct announcement once. For one thread and one roster.
class AnnouncementCache {
 public:
  // `on_new` is told of each valid announcement that is not in the cache.
  explicit AnnouncementCache(std::function<void(const wire::Announcement&)> on_new)
      : on_new_(std::move(on_new)) {}

  std::optional<wire::Announcement> verify(ByteView bytes, const wire::Roster& roster);

 private:
  struct Verified {
    Bytes bytes;
    wire::Announcement announcement;
  };

  std::function<void(const wire::Announcement&)> on_new_;
  boost::unordered_flat_map<uint64_t, Verified> verified_;  // by the signature's last bytes
};

class SharedAssembler final : public transfer::Assembler {
 public:
  SharedAssembler(const KnownBlocks& blocks, const MempoolShare& mempool,
                  AnnouncementCache& announcements, Counters& counters)
      : blocks_(blocks), mempool_(mempool), announcements_(announcements), counters_(counters) {}

  bool knows_transactions() const override { return mempool_.any(); }
  std::unique_ptr<transfer::PartBuffer> make_buffer(const wire::BlockInfo& info,
                                                    wire::Part part) override;
  transfer::RangeSet fill(const wire::BlockInfo& info, transfer::PartBuffer& sketch,
                          transfer::PartBuffer& body) override;
  ledger::ParsedBlock finish(const wire::BlockInfo& info, transfer::PartBuffer& body) override;
  std::optional<wire::Announcement> verify_announcement(ByteView signed_announcement,
                                                        const wire::Roster& roster) override {
    return announcements_.verify(signed_announcement, roster);
  }

 private:
  const KnownBlocks& blocks_;
  MempoolShare mempool_;
  AnnouncementCache& announcements_;
  Counters& counters_;
};

}  // namespace tessera::swarm
