tessera_library(routing tessera_unpack TBB::tbb ${csv_library})
# The sweep relies on unrolled loops, and the search on counting bits.
target_compile_options(tessera_routing PRIVATE -O3
  $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:-mpopcnt>)
