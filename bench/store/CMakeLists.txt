add_executable(store_bench store_bench.cpp)
target_link_libraries(store_bench PRIVATE tessera_store tessera_miner CLI11::CLI11)

add_executable(age_bench age_bench.cpp aged_chain.cpp lone_relay.cpp)
target_link_libraries(age_bench PRIVATE tessera_lab_cli tessera_miner CLI11::CLI11)
add_dependencies(age_bench programs)
