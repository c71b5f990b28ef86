tessera_library(miner tessera_ledger TBB::tbb)
