add_executable(port_flood port_flood_main.cpp)
set_target_properties(port_flood PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(port_flood PRIVATE tessera_net CLI11::CLI11)
