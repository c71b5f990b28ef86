tessera_library(bridge tessera_runner tessera_validator spdlog::spdlog)
