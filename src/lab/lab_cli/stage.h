// What a run in real time and one in virtual time do not share: the venue, the relays with their
// mesh, and the meters. All else is the same code.
#pragma once

#include "check/verdict.h"
#include "lab_cli/blocks.h"
#include "lab_cli/run.h"

namespace tessera::lab {

class Stage {
 public:
  // Everything must outlive the stage.
  struct Setup {
    const scenario::Plan& plan;
    const RunOptions& options;
    Part& part;
    const std::filesystem::path& scratch;
    std::string_view prefix_to_as;
  };

  virtual ~Stage() = default;

  virtual RunClock& clock() = 0;
  virtual Relays& relays() = 0;
  // Before the relays start.
  virtual void learn_of(const Blocks& /*blocks*/) {}
  // Once the clock has its origin; and at the run's end, with the flood's own count.
  virtual void start_meters(Timeline& timeline) = 0;
  virtual void stop_meters(uint64_t flood_sent, check::History& history,
                           check::Measurements& measured) = 0;
};

// Only inside the sandbox.
std::unique_ptr<Stage> real_stage(const Stage::Setup& setup);
std::unique_ptr<Stage> virtual_stage(const Stage::Setup& setup);

}  // namespace tessera::lab
