tessera_tests(adversary tessera_adversary tessera_monitor tessera_net PROPERTIES PROCESSORS 2)
target_sources(adversary_tests PRIVATE ../e2e/network.cpp ../e2e/process.cpp)
add_dependencies(adversary_tests programs)
