tessera_tests(e2e tessera_deployment tessera_settings tessera_config tessera_miner tessera_monitor tessera_store nlohmann_json::nlohmann_json
  PROPERTIES PROCESSORS 2)
add_dependencies(e2e_tests programs)
