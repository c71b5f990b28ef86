tessera_tests(attacks tessera_sim SIMULATED)
