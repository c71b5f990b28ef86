add_executable(catch_up_bench catch_up_bench.cpp)
set_target_properties(catch_up_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(catch_up_bench PRIVATE tessera_sim CLI11::CLI11)
