# What is installed beside the programs, and the Debian package that `cpack` makes of it all.
set(data ${CMAKE_INSTALL_DATADIR}/tessera)
install(FILES bridge-alerts.yml DESTINATION ${data})
install(DIRECTORY pools DESTINATION ${data})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/tessera)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/tessera)
install(FILES tessera-bridge.service DESTINATION lib/systemd/system)

if(TESSERA_CLIENT_ONLY)
  set(CPACK_PACKAGE_NAME tessera-client)
  set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The client alone, for a node or a pool.")
  set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, init-system-helpers") # Its program is static.
  set(CPACK_DEBIAN_PACKAGE_CONFLICTS tessera)
  file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian-client/*)
else()
  install(FILES relay.toml front.toml alerts.yml dashboard.json DESTINATION ${data})
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/scenarios DESTINATION ${data})
  install(PROGRAMS announce-front DESTINATION ${data})
  install(FILES tessera-relay.service tessera-front.service tessera-announce.service
    DESTINATION lib/systemd/system)
  set(CPACK_PACKAGE_NAME tessera)
  set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The relay, its clients, the placement planner and the lab.")
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
  set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, init-system-helpers, procps")
  set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "iproute2, nftables") # For the lab.
  set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bird2, curl") # For fronts that share an address.
  file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Tessera project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "block relay that withstands floods and route hijacks")
# Everything but the component "library".
set(CPACK_INSTALL_CMAKE_PROJECTS "${PROJECT_BINARY_DIR};Tessera;Unspecified;/")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
