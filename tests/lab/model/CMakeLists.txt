tessera_tests(model tessera_model)
