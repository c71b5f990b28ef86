tessera_library(rpc tessera_monitor)
