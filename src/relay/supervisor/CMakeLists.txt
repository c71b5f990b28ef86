tessera_library(supervisor tessera_settings tessera_feed tessera_gate tessera_net spdlog::spdlog PkgConfig::cap)
