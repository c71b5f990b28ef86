tessera_library(net tessera_wire)
