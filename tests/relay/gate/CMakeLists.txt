# The gate reads the real clock, and a pass lasts only seconds.
tessera_tests(gate tessera_gate tessera_net tessera_store tessera_miner PROPERTIES PROCESSORS 4)
