tessera_tests(config tessera_config)
