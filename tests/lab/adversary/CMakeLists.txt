tessera_tests(adversary tessera_deployment tessera_settings tessera_adversary tessera_monitor tessera_net PROPERTIES PROCESSORS 2)
target_sources(adversary_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests/e2e/network.cpp
  ${PROJECT_SOURCE_DIR}/tests/e2e/process.cpp)
add_dependencies(adversary_tests programs)
