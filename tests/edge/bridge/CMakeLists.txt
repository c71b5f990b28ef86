tessera_tests(bridge tessera_deployment tessera_settings tessera_bridge tessera_miner)
add_dependencies(bridge_tests programs)
target_sources(bridge_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests/e2e/network.cpp
  ${PROJECT_SOURCE_DIR}/tests/e2e/process.cpp)
