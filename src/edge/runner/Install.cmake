# Installs the client as a library, in the component "library": find_package(Tessera) then gives
# the target Tessera::client, which is this folder's library with all that it links.

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/Tessera)
set(waiting tessera_runner)
set(installed)
while(waiting)
  list(POP_FRONT waiting target)
  list(APPEND installed ${target})
  install(TARGETS ${target} EXPORT Tessera COMPONENT library)
  get_target_property(linked ${target} LINK_LIBRARIES)
  list(FILTER linked INCLUDE REGEX "^tessera_")
  list(APPEND waiting ${linked})
  list(REMOVE_DUPLICATES waiting)
  list(REMOVE_ITEM waiting ${installed})
endwhile()

# The headers that docs/clients.md names, and those that they include.
set(waiting runner/runner.h client/client.h config/roster_file.h config/key_file.h)
while(waiting)
  list(POP_FRONT waiting header)
  list(APPEND installed ${header})
  file(GLOB source src/core/${header} src/edge/${header})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  cmake_path(GET header PARENT_PATH folder)
  install(FILES ${source} DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/tessera/${folder}
    COMPONENT library)
  file(STRINGS ${source} included REGEX "^#include \"")
  list(TRANSFORM included REPLACE "^#include \"([^\"]+)\".*" "\\1")
  list(APPEND waiting ${included})
  list(REMOVE_DUPLICATES waiting)
  list(REMOVE_ITEM waiting ${installed})
endwhile()

set_target_properties(tessera_runner PROPERTIES EXPORT_NAME client)
target_compile_features(tessera_runner PUBLIC cxx_std_20)
install(EXPORT Tessera NAMESPACE Tessera:: FILE TesseraTargets.cmake DESTINATION ${package_dir}
  COMPONENT library)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(TesseraConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES src/edge/runner/TesseraConfig.cmake ${PROJECT_BINARY_DIR}/TesseraConfigVersion.cmake
  DESTINATION ${package_dir} COMPONENT library)
