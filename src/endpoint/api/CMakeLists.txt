# libvuora: the C API as a shared library.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(vuora_endpoint_api SHARED ${sources})
set_target_properties(vuora_endpoint_api PROPERTIES VUORA_USES_LTO ON)
add_library(vuora::vuora ALIAS vuora_endpoint_api)
target_include_directories(vuora_endpoint_api PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                            $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_compile_definitions(vuora_endpoint_api PRIVATE VUORA_VERSION="${PROJECT_VERSION}")
target_link_libraries(vuora_endpoint_api PRIVATE vuora_endpoint)
if(WIN32)
  target_compile_definitions(vuora_endpoint_api PRIVATE VUORA_BUILDING_LIBRARY)
  target_link_options(vuora_endpoint_api PRIVATE -static -fstack-protector-strong)  # No mingw-w64 DLL is needed.
  set_target_properties(vuora_endpoint_api PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
else()
  # A DNS query's thread may outlive the last session, so dlclose must not unmap its code.
  target_link_options(vuora_endpoint_api PRIVATE LINKER:-z,nodelete
                      "LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map")
endif()
set_target_properties(vuora_endpoint_api PROPERTIES OUTPUT_NAME vuora EXPORT_NAME vuora VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR} LIBRARY_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/vuora)
write_basic_package_version_file(vuoraConfigVersion.cmake COMPATIBILITY SameMajorVersion)
file(RELATIVE_PATH pkgconfig_to_include "${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig" "${CMAKE_INSTALL_FULL_INCLUDEDIR}")
configure_file(vuora.pc.in vuora.pc @ONLY)

install(TARGETS vuora_endpoint_api EXPORT vuoraConfig LIBRARY COMPONENT library NAMELINK_COMPONENT development
        RUNTIME COMPONENT library ARCHIVE COMPONENT development)
install(EXPORT vuoraConfig NAMESPACE vuora:: DESTINATION ${package_directory} COMPONENT development)
install(FILES "${CMAKE_CURRENT_BINARY_DIR}/vuoraConfigVersion.cmake" DESTINATION ${package_directory}
        COMPONENT development)
install(FILES "${CMAKE_CURRENT_BINARY_DIR}/vuora.pc" DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig
        COMPONENT development)
install(DIRECTORY "${PROJECT_SOURCE_DIR}/include/vuora" TYPE INCLUDE COMPONENT development)
install(DIRECTORY "${PROJECT_SOURCE_DIR}/examples" TYPE DOC COMPONENT development)
