tessera_tests(wire tessera_wire)
