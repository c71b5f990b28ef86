tessera_tests(trunk tessera_trunk)
