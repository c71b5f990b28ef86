# Each script is a test, and so is each of its lines "# Variant: [NAME=VALUE...] [--flag...]".
# The scripts hold programs to the promises' deadlines and limits on memory, and preload libraries
# into them, none of which a sanitizer's build allows.
if(TESSERA_SANITIZE)
  return()
endif()

function(tessera_case script variant)
  cmake_path(GET script STEM name)
  separate_arguments(words UNIX_COMMAND "${variant}")
  set(flags ${words})
  list(FILTER words INCLUDE REGEX "^[A-Z_]+=")
  list(FILTER flags EXCLUDE REGEX "^[A-Z_]+=")
  string(JOIN "/" test Cases.${name} ${words} ${flags})
  add_test(NAME ${test} COMMAND env ${words} ${script} ${flags})
  set_tests_properties(${test} PROPERTIES LABELS cases TIMEOUT 600 PROCESSORS 3 SKIP_RETURN_CODE 77
    FIXTURES_REQUIRED bcoin WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    ENVIRONMENT "TESSERA_BUILD=${CMAKE_BINARY_DIR};PYTHONDONTWRITEBYTECODE=1")
endfunction()

file(GLOB scripts CONFIGURE_DEPENDS *.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scripts})
foreach(script IN LISTS scripts)
  tessera_case(${script} "")
  file(STRINGS ${script} variants REGEX "^# Variant: ")
  list(TRANSFORM variants REPLACE "^# Variant: " "")
  foreach(variant IN LISTS variants)
    tessera_case(${script} "${variant}")
  endforeach()
endforeach()
