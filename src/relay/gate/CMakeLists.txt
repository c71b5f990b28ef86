# The gate is compiled for the kernel's BPF machine, and the object is embedded in the library.
# All of the C++ is inlined into the C shells: BPF has no calling convention for most of C++.
find_program(TESSERA_BPF_COMPILER clang++-19 REQUIRED)
set(object ${CMAKE_CURRENT_BINARY_DIR}/gate.bpf.o)
set(compile ${TESSERA_BPF_COMPILER} -target bpf -mcpu=v3 -O2 -Wall -Wextra -Werror -ffreestanding
  -mllvm -inline-threshold=100000 -mllvm -inline-cold-callsite-threshold=100000
  -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE})
add_custom_command(OUTPUT ${object}
  COMMAND ${compile} -std=c++20 -fno-exceptions -fno-rtti
    -I${PROJECT_SOURCE_DIR}/src/core -I${PROJECT_SOURCE_DIR}/src/relay
    -emit-llvm -Xclang -disable-llvm-passes -MD -MF ${object}.d -MT ${object}
    -c ${CMAKE_CURRENT_SOURCE_DIR}/gate.bpf.cpp -o ${object}.bc
  COMMAND ${compile} -g -Xclang -mlink-builtin-bitcode -Xclang ${object}.bc
    -x c -c ${CMAKE_CURRENT_SOURCE_DIR}/entries.bpf.c -o ${object}
  # ccache does not look into what is embedded, so gate.cpp includes its digest.
  COMMAND sha256sum < ${object} | sed "s,^,//," > ${CMAKE_CURRENT_BINARY_DIR}/object_digest.h
  BYPRODUCTS object_digest.h
  DEPENDS gate.bpf.cpp entries.bpf.c
  DEPFILE ${object}.d)

tessera_library(gate tessera_fastpath tessera_net PkgConfig::bpf)
target_include_directories(tessera_gate PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_sources(tessera_gate PRIVATE ${object})
set_source_files_properties(${object} PROPERTIES HEADER_FILE_ONLY ON EXTERNAL_OBJECT OFF)
set_source_files_properties(gate.cpp PROPERTIES
  OBJECT_DEPENDS ${object} COMPILE_DEFINITIONS TESSERA_GATE_OBJECT="${object}")
