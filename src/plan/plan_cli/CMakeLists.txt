tessera_library(plan_cli tessera_routing tessera_transfer tessera_config
  nlohmann_json::nlohmann_json)
tessera_program(tessera-plan plan_main.cpp tessera_plan_cli CLI11::CLI11)
