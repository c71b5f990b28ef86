add_executable(write_chain write_chain_main.cpp)
set_target_properties(write_chain PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(write_chain PRIVATE tessera_miner CLI11::CLI11)
