// Counts what a client sends, and holds it to a bound in every seed.
//
// In any stretch of T seconds a client may send `depth + per_s * T` datagrams, apart from those
// that carry the bytes of blocks or transactions. A restart does not refill the allowance. A
// failing seed may change a rule of the client, and may not raise a bound.
#pragma once

#include <array>

#include "sim/scheduler.h"
#include "wire/endpoint.h"

namespace tessera::sim {

struct SendBound {
  double per_s = 0;
  double depth = 0;

  bool operator==(const SendBound&) const = default;
};

// What leaves a serving port answers others, so it is counted apart from its client's own
// questions.
enum class Sender : uint8_t { node, pool, serving_port };
inline constexpr std::array<std::string_view, 3> kSenderNames{"node", "pool", "serving port"};

// By Sender. `tessera-sim --sends` prints the depth that seeds need at each rate, and
// journal/timers.md has the figures behind these.
using SendBounds = std::array<SendBound, kSenderNames.size()>;
inline constexpr SendBounds kSendBounds{{{100, 150}, {200, 400}, {100, 250}}};
// For seeds that draw chains of neighbours, or over 100 blocks at once. A few of those still have
// storms of offers, since each answer pays for the next.
inline constexpr SendBounds kLooseSendBounds{{{500, 2700}, {500, 3100}, {500, 700}}};

// By wire::Type.
using CountsByType = std::array<uint64_t, wire::kToClient>;

// The least depth that would have let everything pass: by Sender, at each of these rates.
inline constexpr std::array<double, 9> kProbedRates{1, 2, 5, 10, 20, 50, 100, 200, 500};
struct NeededDepths {
  void merge(const NeededDepths& other);

  std::array<std::array<double, kProbedRates.size()>, kSenderNames.size()> by_sender{};
};

class SendMeter final : public wire::Outbox {
 public:
  struct Excess {
    Sender sender = Sender::node;
    Time time{};
    double depth = 0;  // that it needed
    wire::Type last{};
  };

  // `serving_local` is the Path::local of the serving port, if there is one.
  SendMeter(const Scheduler& scheduler, const SendBounds& bounds, Sender own,
            std::optional<uint16_t> serving_local)
      : scheduler_(scheduler), bounds_(bounds), own_(own), serving_local_(serving_local) {}

  void forward_to(wire::Outbox& next) { next_ = &next; }
  void send_train(const wire::Path& path, ByteView train, size_t stride) override;

  // Of every type. A train is one send.
  const CountsByType& sends() const { return sends_; }
  uint64_t datagrams() const { return datagrams_; }
  const NeededDepths& needed() const { return needed_; }
  // The worst, if it ever went over a bound.
  const std::optional<Excess>& excess() const { return excess_; }

 private:
  // Leaky buckets.
  struct Levels {
    Time at{};
    double bounded = 0;
    std::array<double, kProbedRates.size()> probed{};
  };

  void charge(Sender sender, wire::Type type, size_t datagrams);

  const Scheduler& scheduler_;
  const SendBounds& bounds_;
  Sender own_;
  std::optional<uint16_t> serving_local_;
  wire::Outbox* next_ = nullptr;
  CountsByType sends_{};
  uint64_t datagrams_ = 0;
  std::array<Levels, kSenderNames.size()> levels_;
  NeededDepths needed_;
  std::optional<Excess> excess_;
};

}  // namespace tessera::sim
