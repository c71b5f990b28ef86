tessera_library(rpc tessera_monitor nlohmann_json::nlohmann_json)
