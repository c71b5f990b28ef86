# A lab run has real deadlines, and is void if it is kept waiting for a core.
tessera_tests(lab tessera_lab_cli PROPERTIES PROCESSORS 8)
target_sources(lab_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests/e2e/process.cpp)
add_dependencies(lab_tests programs)
