tessera_tests(ledger tessera_miner)
