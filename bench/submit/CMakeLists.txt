add_executable(far_link far_link_main.cpp)
set_target_properties(far_link PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(far_link PRIVATE tessera_swarm CLI11::CLI11)
