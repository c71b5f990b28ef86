tessera_library(daemon tessera_config tessera_front tessera_monitor tessera_supervisor tessera_slowpath tessera_snapshot
  tessera_validator nlohmann_json::nlohmann_json spdlog::spdlog)
target_compile_definitions(tessera_daemon PUBLIC TESSERA_VERSION="${PROJECT_VERSION}")
tessera_program(tessera-fast fast_main.cpp tessera_daemon)
tessera_program(tessera-front front_main.cpp tessera_daemon)
tessera_program(tessera-slow slow_main.cpp tessera_daemon)
tessera_program(tessera-relay relay_main.cpp tessera_daemon CLI11::CLI11)
add_dependencies(tessera-relay tessera-slow tessera-front tessera-fast)
