tessera_library(bridge tessera_runner tessera_rpc nlohmann_json::nlohmann_json spdlog::spdlog)
