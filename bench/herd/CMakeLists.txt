add_executable(http_herd http_herd_main.cpp)
set_target_properties(http_herd PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(http_herd PRIVATE tessera_base CLI11::CLI11)
