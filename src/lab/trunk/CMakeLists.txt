tessera_library(trunk tessera_config tessera_net tessera_swarm PkgConfig::zstd)
