tessera_tests(notify tessera_notify tessera_miner nlohmann_json::nlohmann_json)
target_sources(notify_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests/e2e/process.cpp)
