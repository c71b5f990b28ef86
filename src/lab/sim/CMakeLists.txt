tessera_library(sim tessera_client tessera_front tessera_slowpath tessera_fastpath tessera_store tessera_miner
  tessera_adversary tessera_check tessera_swarm)

# A tool for developers, so it is not installed.
add_executable(tessera-sim sim_main.cpp)
target_link_libraries(tessera-sim PRIVATE tessera_sim CLI11::CLI11 Threads::Threads)
add_dependencies(programs tessera-sim)
