tessera_library(plan tessera_routing tessera_wire nlohmann_json::nlohmann_json ${csv_library})
tessera_program(tessera-plan plan_main.cpp tessera_plan CLI11::CLI11)
