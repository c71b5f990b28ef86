# The gate is compiled for the kernel's BPF machine, and the object is embedded in the library.
# Calls are inlined wherever possible: BPF has no calling convention for most of C++.
find_program(TESSERA_BPF_COMPILER clang++-19 REQUIRED)
set(object ${CMAKE_CURRENT_BINARY_DIR}/gate.bpf.o)
add_custom_command(OUTPUT ${object}
  COMMAND ${TESSERA_BPF_COMPILER} -target bpf -mcpu=v3 -std=c++20 -O2 -Wall -Wextra -Werror
    -mllvm -inline-threshold=100000 -ffreestanding -fno-exceptions -fno-rtti -I${PROJECT_SOURCE_DIR}/src
    -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
    -MD -MF ${object}.d -c ${CMAKE_CURRENT_SOURCE_DIR}/gate.bpf.cpp -o ${object}
  DEPENDS gate.bpf.cpp
  DEPFILE ${object}.d)

tessera_library(gate tessera_fastpath PkgConfig::bpf)
target_sources(tessera_gate PRIVATE ${object})
set_source_files_properties(${object} PROPERTIES HEADER_FILE_ONLY ON EXTERNAL_OBJECT OFF)
set_source_files_properties(gate.cpp PROPERTIES
  OBJECT_DEPENDS ${object} COMPILE_DEFINITIONS TESSERA_GATE_OBJECT="${object}")
