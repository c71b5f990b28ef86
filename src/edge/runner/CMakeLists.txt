tessera_library(runner tessera_client tessera_config tessera_tcp)

# Deferred until every library that it links has been declared.
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL include src/edge/runner/Install.cmake)
