include(GNUInstallDirs)

install(TARGETS seawall seawall-lab)
install(TARGETS seawall-faults DESTINATION lib/seawall)
install(DIRECTORY scenarios profiles DESTINATION ${CMAKE_INSTALL_DATADIR}/seawall)
install(DIRECTORY deploy/ DESTINATION ${CMAKE_INSTALL_DATADIR}/seawall/deploy USE_SOURCE_PERMISSIONS
  PATTERN debian EXCLUDE PATTERN systemd EXCLUDE)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)
# The program contains Chart.js.
install(FILES ${chart_library_licence} DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright.chart.js)
install(FILES deploy/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME seawall.conf)
install(FILES deploy/systemd/sysctl.conf DESTINATION lib/sysctl.d RENAME 60-seawall.conf)

# systemd finds `seawall` in /usr/local/bin or /usr/bin, so the units name no prefix.
set(tracker_capabilities CAP_NET_RAW)
foreach(role tracker filter)
  set(capabilities ${${role}_capabilities})
  configure_file(deploy/systemd/seawall-node@.service.in seawall-${role}@.service @ONLY)
  install(FILES ${CMAKE_BINARY_DIR}/seawall-${role}@.service DESTINATION lib/systemd/system)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Seawall contributors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Scrubbing cluster that keeps game and voice servers reachable during floods")
set(CPACK_PACKAGE_DESCRIPTION "Trackers confirm real sessions from mirrored traffic and stream them to every filter.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "bird2, ca-certificates, systemd | systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst
  ${PROJECT_SOURCE_DIR}/deploy/debian/prerm ${PROJECT_SOURCE_DIR}/deploy/debian/postrm)
include(CPack)
