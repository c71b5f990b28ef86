tessera_tests(client_cli tessera_deployment tessera_settings tessera_client_cli tessera_miner PROPERTIES PROCESSORS 2)
add_dependencies(client_cli_tests programs)
target_sources(client_cli_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests/e2e/network.cpp
  ${PROJECT_SOURCE_DIR}/tests/e2e/process.cpp)
