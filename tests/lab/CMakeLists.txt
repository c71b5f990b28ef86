tessera_tests(lab tessera_lab)
target_sources(lab_tests PRIVATE ../e2e/process.cpp)
add_dependencies(lab_tests programs)
