// A worker of the swarm or of an attack, with its ports, as a part of the engine.
//
// It steps at the very times that it asks for, and when packets come. Whoever has links of its own
// adds their delays. For the others, such as attackers, each way takes the least delay.
#pragma once

#include "virtual_time/engine.h"

namespace tessera::virtual_time {

std::unique_ptr<swarm::Worker> make_worker_part(Engine& engine);

}  // namespace tessera::virtual_time
