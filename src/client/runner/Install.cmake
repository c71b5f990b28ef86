# Installs the client as a library, in the component "library": find_package(Tessera) then gives
# the target Tessera::client, which is this folder's library with all that it links.

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/Tessera)
set(waiting tessera_runner)
set(installed)
while(waiting)
  list(POP_FRONT waiting target)
  list(APPEND installed ${target})
  install(TARGETS ${target} EXPORT Tessera COMPONENT library)
  get_target_property(folder ${target} SOURCE_DIR)
  install(DIRECTORY ${folder} DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/tessera COMPONENT library
    FILES_MATCHING PATTERN *.h)
  get_target_property(linked ${target} LINK_LIBRARIES)
  list(FILTER linked INCLUDE REGEX "^tessera_")
  list(APPEND waiting ${linked})
  list(REMOVE_DUPLICATES waiting)
  list(REMOVE_ITEM waiting ${installed})
endwhile()

set_target_properties(tessera_runner PROPERTIES EXPORT_NAME client)
target_compile_features(tessera_runner PUBLIC cxx_std_20)
install(EXPORT Tessera NAMESPACE Tessera:: FILE TesseraTargets.cmake DESTINATION ${package_dir}
  COMPONENT library)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(TesseraConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES src/client/runner/TesseraConfig.cmake ${PROJECT_BINARY_DIR}/TesseraConfigVersion.cmake
  DESTINATION ${package_dir} COMPONENT library)
