tessera_library(client_cli tessera_bridge nlohmann_json::nlohmann_json)
tessera_program(tessera-client client_main.cpp tessera_client_cli CLI11::CLI11)
