tessera_library(bridge tessera_notify tessera_rpc spdlog::spdlog)
