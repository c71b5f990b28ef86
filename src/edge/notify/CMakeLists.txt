tessera_library(notify tessera_runner PkgConfig::zmq)
