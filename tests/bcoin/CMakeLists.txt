# Tests against a real full node. The first to run installs it, with npm, into the build folder.
tessera_tests(bcoin tessera_validator tessera_miner)
add_dependencies(bcoin_tests programs)
target_compile_definitions(bcoin_tests PRIVATE TESSERA_BCOIN_DIR="${CMAKE_BINARY_DIR}/bcoin")
target_sources(bcoin_tests PRIVATE ../e2e/network.cpp ../e2e/process.cpp)
