tessera_library(store tessera_ledger PkgConfig::isal PkgConfig::rocksdb)
