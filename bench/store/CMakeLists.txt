add_executable(store_bench store_bench.cpp)
target_link_libraries(store_bench PRIVATE tessera_store tessera_miner CLI11::CLI11)
