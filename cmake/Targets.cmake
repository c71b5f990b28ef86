# One folder is one target. A file named *_main.cpp is a program's entry point.

add_custom_target(programs)

function(tessera_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

function(tessera_folder_sources result)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "(_main|\\.bpf)\\.cpp$")
  set(${result} ${sources} PARENT_SCOPE)
endfunction()

# tessera_library(NAME DEPENDENCY...): this folder's sources as the library tessera_NAME.
function(tessera_library name)
  tessera_folder_sources(sources)
  add_library(tessera_${name} STATIC ${sources})
  target_include_directories(tessera_${name} PUBLIC
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>
    $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/tessera>)
  target_link_libraries(tessera_${name} PUBLIC ${ARGN})
endfunction()

# tessera_program(NAME SOURCE DEPENDENCY...): an installed program.
function(tessera_program name source)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE ${ARGN})
  add_dependencies(programs ${name})
  install(TARGETS ${name})
endfunction()

# tessera_tests(NAME DEPENDENCY... [PROPERTIES ...]): this folder's sources as the GoogleTest
# program NAME_tests. The properties are ctest's, and apply to each test.
function(tessera_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" PROPERTIES)
  tessera_folder_sources(sources)
  add_executable(${name}_tests ${sources})
  set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests
    CROSSCOMPILING_EMULATOR ${PROJECT_SOURCE_DIR}/tests/in-own-network)
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_tests PRIVATE
    TESSERA_BIN_DIR="${CMAKE_BINARY_DIR}/bin" TESSERA_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_tests PRIVATE GTest::gmock_main ${arg_UNPARSED_ARGUMENTS})
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES LABELS ${name} TIMEOUT 900 ${arg_PROPERTIES})
endfunction()
