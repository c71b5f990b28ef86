tessera_library(store tessera_ledger PkgConfig::isal PkgConfig::rocksdb)
if(TESSERA_SANITIZE MATCHES thread)
  target_sources(tessera_store INTERFACE ${PROJECT_SOURCE_DIR}/cmake/tsan/rocksdb.cpp)
endif()
