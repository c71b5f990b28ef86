#include "scenario/mixture.h"

#include <fmt/ranges.h>

#include <numeric>

#include "config/toml.h"
#include "scenario/plan.h"

namespace tessera::scenario {
namespace {

// Some faults end before any deadline, and some outlast the 5 s in which a client must say stale.
constexpr Range kSeconds{0.2, 8};

class Mixer {
 public:
  explicit Mixer(const Scenario& scenario)
      : scenario_(scenario), dice_(scenario.seed, Purpose::mixture) {
    for (const PlannedBlock& block : draw_plan(scenario).blocks)
      block_times_.push_back(to_seconds(block.at));
    fragile_ = shuffled_relays();
    fragile_.resize((scenario.relays + 1) / 2);
  }

  std::string event(bool floods) {
    std::vector verbs{&Mixer::kill, &Mixer::kill,   &Mixer::kill, &Mixer::pause,  &Mixer::clock,
                      &Mixer::cut,  &Mixer::rebind, &Mixer::fork, &Mixer::poison, &Mixer::hijack};
    if (scenario_.relays > 1) verbs.insert(verbs.end(), 2, &Mixer::partition);
    if (floods) verbs.insert(verbs.end(), {&Mixer::flood, &Mixer::greedy});
    if (scenario_.has_serving_class()) verbs.push_back(&Mixer::rogue);
    if (scenario_.fronts_per_relay > 1) verbs.insert(verbs.end(), 3, &Mixer::front);
    // Half of the faults strike while a block is on its way.
    const double at = dice_.chance(0.5) ? dice_.one_of(block_times_) + dice_.within({0, 0.3})
                                        : dice_.within({0, std::ranges::max(block_times_)});
    return fmt::format("\n[[event]]\nat_s = {:.3f}\n{}", at, (this->*dice_.one_of(verbs))());
  }

 private:
  // Draws are made in statements or braces only, since the order of arguments is not defined.
  static std::string table(const std::vector<std::string>& lines) {
    return fmt::format("{}\n", fmt::join(lines, "\n"));
  }
  std::string lasting(const char* verb) {
    return fmt::format("for_s = {:.1f}\ndo = \"{}\"", dice_.within(kSeconds), verb);
  }
  std::string word(const char* key, const config::Keys& choices) {
    return fmt::format("{} = {}", key, config::quoted(dice_.one_of(choices)));
  }
  template <class T>
  std::string number(const char* key, const std::vector<T>& choices) {
    return fmt::format("{} = {}", key, dice_.one_of(choices));
  }
  std::vector<uint32_t> shuffled_relays() {
    std::vector<uint32_t> relays(scenario_.relays);
    std::iota(relays.begin(), relays.end(), 0);
    dice_.shuffle(relays);
    return relays;
  }
  std::string some(std::vector<uint32_t> relays) {
    dice_.shuffle(relays);
    relays.resize(1 + dice_.below(std::min<size_t>(relays.size(), 2)));
    return fmt::format("relays = {}", relays);
  }

  std::string kill() {
    const std::string part = word("part", {"all", "all", "fast", "slow"});
    const bool has_disk = part.find("fast") == std::string::npos;
    return table(
        {lasting("kill"), some(fragile_), part,
         word("disk", has_disk ? config::Keys{"kept", "empty", "old"} : config::Keys{"kept"})});
  }
  std::string pause() {
    return table({lasting("pause"), some(fragile_), word("part", {"all", "fast", "slow"})});
  }
  std::string front() {
    return table({lasting(dice_.one_of(std::vector{"kill", "pause", "cut-feed"})),
                  some(shuffled_relays()),
                  fmt::format("fronts = [{}]", dice_.below(scenario_.fronts_per_relay))});
  }
  std::string partition() {
    const std::vector<uint32_t> relays = shuffled_relays();
    const auto middle = relays.begin() + 1 + dice_.below(std::ssize(relays) - 1);
    const auto end =
        dice_.chance(0.7) ? relays.end() : middle + 1 + dice_.below(relays.end() - middle);
    return table({lasting("partition"),
                  fmt::format("sides = [{}, {}]", std::vector(relays.begin(), middle),
                              std::vector(middle, end)),
                  number<bool>("one_way", {false, false, true})});
  }
  std::string clock() {
    return table({lasting("clock"), some(shuffled_relays()),
                  number<int>("skew_s", {-86'400, -600, -30, 30, 600, 86'400})});
  }
  std::string cut() {
    config::Keys names;
    for (const ClientClass& group : scenario_.classes) names.push_back(group.name);
    return table({lasting("cut"), word("class", names), word("mode", {"drop", "replay"})});
  }
  std::string rebind() {
    return table({"do = \"rebind\"", number<double>("share", {0.05, 0.3, 1})});
  }
  std::string fork() { return table({"do = \"fork\"", number<int>("depth", {2, 3, 6})}); }
  std::string poison() {
    return table({lasting("poison"),
                  word("kind", {"no-work", "wrong-body", "bad-signature", "double-spend", "overpay",
                                "mixed", "mutant", "stall"}),
                  number<int>("per_s", {2, 20, 100})});
  }
  std::string hijack() {
    return table({lasting("hijack"), number<int>("prefixes", {16, 48}), "cut_mining_percent = 40",
                  word("mode", {"drop", "delay", "tamper", "replay"})});
  }
  std::string rogue() {
    return table(
        {lasting("rogue"), number<double>("share", {0.1, 0.3}),
         word("kind", {"silent", "stall", "corrupt", "old", "invalid", "leave", "mixed"})});
  }
  std::string flood() {
    return table({lasting("flood"), some(shuffled_relays()),
                  word("kind", {"hello", "request", "garbage", "mixed", "replay"}),
                  word("spoof", {"none", "clients"}), "packets_per_s = 1000000"});
  }
  std::string greedy() {
    return table({lasting("greedy"), some(shuffled_relays()), number<int>("clients", {100, 1000})});
  }

  const Scenario& scenario_;
  Dice dice_;
  std::vector<double> block_times_;
  std::vector<uint32_t> fragile_;
};

}  // namespace

std::string draw_mixture(const Scenario& scenario, uint32_t count, bool floods) {
  Mixer mixer(scenario);
  std::string text;
  for (uint32_t drawn = 0; drawn < count; ++drawn) text += mixer.event(floods);
  return text;
}

}  // namespace tessera::scenario
