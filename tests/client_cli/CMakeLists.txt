tessera_tests(client_cli tessera_client_cli tessera_miner PROPERTIES PROCESSORS 2)
add_dependencies(client_cli_tests programs)
target_sources(client_cli_tests PRIVATE ../e2e/network.cpp ../e2e/process.cpp)
