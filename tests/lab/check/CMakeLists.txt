tessera_tests(check tessera_check)
