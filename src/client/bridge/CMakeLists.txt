tessera_library(bridge tessera_runner tessera_rpc spdlog::spdlog)
