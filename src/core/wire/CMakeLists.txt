tessera_library(wire tessera_ledger PkgConfig::sodium)
