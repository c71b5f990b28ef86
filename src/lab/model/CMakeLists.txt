tessera_library(model tessera_wire)
