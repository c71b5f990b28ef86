tessera_tests(library tessera_deployment tessera_settings tessera_config tessera_miner nlohmann_json::nlohmann_json)
add_dependencies(library_tests programs)
list(TRANSFORM TESSERA_SANITIZE PREPEND -fsanitize= OUTPUT_VARIABLE sanitize_flag)
target_compile_definitions(library_tests PRIVATE
  TESSERA_CMAKE="${CMAKE_COMMAND}" TESSERA_BUILD_DIR="${CMAKE_BINARY_DIR}"
  TESSERA_COMPILER="${CMAKE_CXX_COMPILER}"
  TESSERA_FLAGS="${sanitize_flag}")
target_sources(library_tests PRIVATE ../e2e/network.cpp ../e2e/process.cpp)
