tessera_library(miner tessera_store)
