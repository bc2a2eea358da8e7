# ngtcp2 as a static library. Debian 12's version lacks fixes for assertions that a peer can trigger, and later
# versions limit the setting that disables the congestion controller. See journal/webtransport.md.
set(ngtcp2_version 1.11.0)
set(VUORA_NGTCP2_DIRECTORY "${PROJECT_BINARY_DIR}/tools/ngtcp2-${ngtcp2_version}"
    CACHE PATH "The sources of ngtcp2 ${ngtcp2_version}, which are downloaded if the directory does not exist")

if(NOT EXISTS "${VUORA_NGTCP2_DIRECTORY}")
  execute_process(COMMAND "${PROJECT_SOURCE_DIR}/scripts/download-ngtcp2" ${ngtcp2_version} "${VUORA_NGTCP2_DIRECTORY}"
                  RESULT_VARIABLE exit_code ERROR_VARIABLE error_text)
  if(NOT exit_code EQUAL 0)
    message(FATAL_ERROR "cannot download ngtcp2 ${ngtcp2_version} with apt; unpack its sources, and name their "
                        "directory in VUORA_NGTCP2_DIRECTORY:\n${error_text}")
  endif()
endif()

pkg_check_modules(gnutls REQUIRED IMPORTED_TARGET gnutls)
file(GLOB sources "${VUORA_NGTCP2_DIRECTORY}/lib/*.c" "${VUORA_NGTCP2_DIRECTORY}/crypto/shared.c"
     "${VUORA_NGTCP2_DIRECTORY}/crypto/gnutls/gnutls.c")
add_library(ngtcp2 STATIC ${sources})
set_target_properties(ngtcp2 PROPERTIES UNITY_BUILD OFF EXPORT_COMPILE_COMMANDS OFF
                      C_COMPILER_LAUNCHER "${CMAKE_CXX_COMPILER_LAUNCHER}")
target_include_directories(ngtcp2 SYSTEM PUBLIC "${VUORA_NGTCP2_DIRECTORY}/lib/includes"
                           "${VUORA_NGTCP2_DIRECTORY}/crypto/includes"
                           PRIVATE "${VUORA_NGTCP2_DIRECTORY}/lib" "${VUORA_NGTCP2_DIRECTORY}/crypto")
target_compile_definitions(ngtcp2 PUBLIC NGTCP2_STATICLIB PRIVATE HAVE_ARPA_INET_H HAVE_NETINET_IN_H HAVE_UNISTD_H
                           HAVE_ENDIAN_H HAVE_BYTESWAP_H HAVE_DECL_BE64TOH HAVE_DECL_BSWAP_64)
# Its assertions stay enabled, as in its own release builds.
target_compile_options(ngtcp2 PRIVATE -w -O2 -UNDEBUG -fno-lto)
target_link_libraries(ngtcp2 PUBLIC PkgConfig::gnutls)
