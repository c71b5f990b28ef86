tessera_library(transfer tessera_wire PkgConfig::isal)
# GCC vectorises the loop over short ids only at this level.
set_source_files_properties(coding/sketch.cpp PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
