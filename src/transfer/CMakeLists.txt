tessera_library(transfer tessera_wire PkgConfig::isal)
