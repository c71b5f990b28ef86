tessera_library(lab_cli
  tessera_adversary tessera_check tessera_deployment tessera_monitor tessera_net tessera_settings
  tessera_slowpath tessera_swarm tessera_trunk tessera_virtual_time)
tessera_program(tessera-lab lab_main.cpp tessera_lab_cli CLI11::CLI11)
