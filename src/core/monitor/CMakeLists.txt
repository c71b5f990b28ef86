tessera_library(monitor tessera_net Boost::headers PkgConfig::prometheus Threads::Threads
  spdlog::spdlog)
