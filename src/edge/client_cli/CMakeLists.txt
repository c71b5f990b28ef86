tessera_library(client_cli tessera_bridge nlohmann_json::nlohmann_json CLI11::CLI11)
tessera_program(tessera-client client_main.cpp tessera_client_cli)
