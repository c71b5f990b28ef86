// What is to be sent of a block, and its sending down one channel, a train at a time.
#pragma once

#include <functional>

#include "transfer/coding/packer.h"
#include "transfer/coding/prepared_block.h"
#include "transfer/coding/range_set.h"

namespace tessera::transfer {

// What to send of one block. Many receivers may share it.
class SendPlan {
 public:
  struct Stretch {
    wire::Part part = wire::Part::body;
    ByteView bytes;
    std::vector<Range> ranges;
    uint32_t datagrams = 0;
  };

  explicit SendPlan(PreparedBlockPtr prepared) : prepared_(std::move(prepared)) {}

  SendPlan& add(wire::Part part, std::vector<Range> ranges);
  // Adds repair symbols for the body or the sketch.
  SendPlan& add_repair(wire::Part part, uint32_t symbols);
  // Adds the ranges with enough repair data for a path that loses this share of its datagrams.
  SendPlan& add_protected(wire::Part part, std::vector<Range> ranges, double loss);
  // Adds a recipe of the block, with repair data for such a path. Once at most.
  SendPlan& add_recipe(Bytes recipe, double loss);

  // 0 if it has none.
  uint32_t recipe_bytes() const {
    return recipe_ ? static_cast<uint32_t>(recipe_->bytes.size()) : 0;
  }
  const PreparedBlock& prepared() const { return *prepared_; }
  const std::vector<Stretch>& stretches() const { return stretches_; }
  uint32_t datagrams() const { return datagrams_; }

 private:
  struct OwnRecipe {
    Bytes bytes;
    Bytes repair;
  };
  void add_stretch(wire::Part part, ByteView bytes, std::vector<Range> ranges);

  PreparedBlockPtr prepared_;
  std::shared_ptr<OwnRecipe> recipe_;
  std::vector<Stretch> stretches_;
  uint32_t datagrams_ = 0;
};
using SendPlanPtr = std::shared_ptr<const SendPlan>;

class Transmission {
 public:
  // Sends what must go just before the data.
  using Opening = std::function<void(wire::Channel&)>;

  // A push. `plan` and `opening` may be null.
  Transmission(wire::Channel& channel, SendPlanPtr plan, uint64_t token, Opening opening);
  // The reply to a request, whose ranges fit their part.
  Transmission(wire::Channel& channel, const wire::Request& request,
               const PreparedBlockPtr& prepared);

  // Sends what this rate carries between two wakings of a host: at least a train that measures a
  // link, and at most a full one. `wait` is the sender's queue. Returns how much of the port that
  // takes.
  size_t send_train(double rate, Duration wait = {});
  // Tells the asker that the rest will not come.
  void refuse();

  uint32_t datagrams_left() const { return datagrams_left_; }
  const wire::Path& path() const { return channel_.path; }
  const ledger::Hash& block() const { return block_; }

  // Hosts wake about once a millisecond, so a sender runs this far ahead of its rate.
  static constexpr Duration kBurst = 3ms;

  std::optional<double> bytes_per_s;     // in place of its queue's rate
  const void* owner = nullptr;           // for whoever queues it, to know it by
  std::shared_ptr<const void> keepsake;  // and to learn of its end

 private:
  Transmission(wire::Channel& channel, uint64_t token, SendPlanPtr plan);
  void open_with_split(wire::Channel& channel, const PreparedBlock& block);

  wire::Channel channel_;
  SendPlanPtr plan_;
  ledger::Hash block_;
  uint64_t token_;
  Opening opening_;
  uint32_t datagrams_left_;
  size_t next_stretch_ = 0;
  std::optional<Packer> packer_;
};

}  // namespace tessera::transfer
