tessera_library(config tessera_wire tomlplusplus::tomlplusplus)
