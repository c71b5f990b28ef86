# One folder, with its subfolders, is one target. A file named *_main.cpp is a program's entry point.

add_custom_target(programs)

# The groups under src/. Each is an include root, and may use only these others.
set(tessera_groups core edge relay plan lab)
set(tessera_core_uses "")
set(tessera_edge_uses core)
set(tessera_relay_uses core)
set(tessera_plan_uses core)
set(tessera_lab_uses core edge relay plan)

function(tessera_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt ${parent}/*/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

function(tessera_folder_sources result)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "(_main|\\.bpf)\\.cpp$")
  set(${result} ${sources} PARENT_SCOPE)
endfunction()

# tessera_library(NAME DEPENDENCY...): this folder's sources as the library tessera_NAME.
function(tessera_library name)
  tessera_folder_sources(sources)
  add_library(tessera_${name} STATIC ${sources})
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH root)
  cmake_path(GET root FILENAME group)
  foreach(used IN LISTS group tessera_${group}_uses)
    target_include_directories(tessera_${name} PUBLIC
      $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src/${used}>)
  endforeach()
  target_include_directories(tessera_${name} PUBLIC
    $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/tessera>)
  target_link_libraries(tessera_${name} PUBLIC ${ARGN})
endfunction()

# tessera_program(NAME SOURCE DEPENDENCY...): an installed program.
function(tessera_program name source)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE ${ARGN})
  target_compile_definitions(${name} PRIVATE TESSERA_VERSION="${PROJECT_VERSION}")
  add_dependencies(programs ${name})
  install(TARGETS ${name})
endfunction()

# Where tests find each other's headers.
list(TRANSFORM tessera_groups PREPEND ${PROJECT_SOURCE_DIR}/tests/ OUTPUT_VARIABLE tessera_test_roots)
list(APPEND tessera_test_roots ${PROJECT_SOURCE_DIR}/tests ${CMAKE_BINARY_DIR}/generated)
configure_file(tests/support/paths.h.in generated/support/paths.h)

# tessera_tests(NAME DEPENDENCY... [SIMULATED] [PROPERTIES ...]): this folder's sources as the
# GoogleTest program NAME_tests. The properties are ctest's, and apply to each test.
#
# SIMULATED tests use no real clock or network, so CI runs them at idle priority.
function(tessera_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 arg SIMULATED "" PROPERTIES)
  tessera_folder_sources(sources)
  add_executable(${name}_tests ${sources})
  set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  target_include_directories(${name}_tests PRIVATE ${tessera_test_roots})
  target_link_libraries(${name}_tests PRIVATE GTest::gmock_main ${arg_UNPARSED_ARGUMENTS})
  if(arg_SIMULATED)
    list(APPEND arg_PROPERTIES LABELS simulated)
  else()
    set_target_properties(${name}_tests PROPERTIES
      CROSSCOMPILING_EMULATOR ${PROJECT_SOURCE_DIR}/tests/in-own-network)
  endif()
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES LABELS ${name} TIMEOUT 900 ${arg_PROPERTIES})
endfunction()
