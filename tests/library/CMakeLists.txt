tessera_tests(library tessera_config tessera_miner nlohmann_json::nlohmann_json)
add_dependencies(library_tests programs)
target_compile_definitions(library_tests PRIVATE
  TESSERA_CMAKE="${CMAKE_COMMAND}" TESSERA_BUILD_DIR="${CMAKE_BINARY_DIR}"
  TESSERA_COMPILER="${CMAKE_CXX_COMPILER}"
  TESSERA_FLAGS="$<$<BOOL:${TESSERA_SANITIZE}>:-fsanitize=${TESSERA_SANITIZE}>")
target_sources(library_tests PRIVATE ../e2e/network.cpp ../e2e/process.cpp)
