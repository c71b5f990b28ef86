# Tests against a real full node. Before them, ctest installs it with npm into the build folder.
add_test(NAME InstallBcoin COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run-node ${CMAKE_BINARY_DIR}/bcoin)
set_tests_properties(InstallBcoin PROPERTIES FIXTURES_SETUP bcoin LABELS bcoin TIMEOUT 900)
tessera_tests(bcoin tessera_deployment tessera_settings tessera_validator tessera_miner PROPERTIES FIXTURES_REQUIRED bcoin PROCESSORS 4)
add_dependencies(bcoin_tests programs)
target_compile_definitions(bcoin_tests PRIVATE TESSERA_BCOIN_DIR="${CMAKE_BINARY_DIR}/bcoin")
target_sources(bcoin_tests PRIVATE ../e2e/network.cpp ../e2e/process.cpp)
