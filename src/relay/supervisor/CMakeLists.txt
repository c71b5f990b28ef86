tessera_library(supervisor tessera_settings tessera_gate tessera_net spdlog::spdlog PkgConfig::cap)
tessera_program(tessera-fast fast_main.cpp tessera_supervisor)
