tessera_library(monitor tessera_wire Boost::headers PkgConfig::prometheus Threads::Threads
  spdlog::spdlog)
