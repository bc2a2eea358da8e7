# A library depends only on libraries above it in this file. `scripts/lint layers` checks the includes.

# libvuora: the desktop and the client.
vuora_add_library(core/base Boost::headers fmt::fmt Threads::Threads)
vuora_add_library(core/protocol vuora_core_base OpenSSL::Crypto bulk_aead)
vuora_add_library(core/repair vuora_core_protocol PkgConfig::isal)
vuora_add_library(core/congestion vuora_core_protocol)
vuora_add_library(core/transport vuora_core_repair vuora_core_congestion)
vuora_add_library(core/session/endpoint/common vuora_core_transport)
vuora_add_library(core/session/endpoint/client vuora_core_session_endpoint_common)
vuora_add_library(core/session/endpoint/desktop vuora_core_session_endpoint_common)
add_library(vuora_core_session_endpoint INTERFACE)
target_link_libraries(vuora_core_session_endpoint INTERFACE vuora_core_session_endpoint_client
                      vuora_core_session_endpoint_desktop)
vuora_add_library(platform/io vuora_core_protocol OpenSSL::SSL)
if(WIN32)
  # The other files serve only the gateway and Linux's fast path.
  vuora_filter_sources(vuora_platform_io INCLUDE address host_resolver os_windows random record_stream tcp_socket
                       tls_handshake wake_moderator)
  target_link_libraries(vuora_platform_io PUBLIC ws2_32 winmm)
else()
  vuora_filter_sources(vuora_platform_io EXCLUDE os_windows)
endif()
vuora_add_library(endpoint vuora_core_session_endpoint vuora_platform_io)
add_subdirectory(endpoint/api)

if(VUORA_LIBRARY_ONLY)
  return()
endif()

# The gateway.
vuora_add_library(core/ledger vuora_core_protocol PkgConfig::xxhash)
vuora_add_library(core/policy vuora_core_protocol)
vuora_add_library(core/scheduler vuora_core_protocol)
vuora_add_library(core/session/gateway vuora_core_transport vuora_core_scheduler vuora_core_ledger)
vuora_add_library(platform/text vuora_platform_io nlohmann_json::nlohmann_json PkgConfig::tomlplusplus ${CSV_LIBRARY})
vuora_add_library(platform/http vuora_platform_io nlohmann_json::nlohmann_json PkgConfig::httplib spdlog::spdlog)
vuora_add_library(platform/websocket vuora_platform_http)
vuora_add_library(platform/quic vuora_platform_io ngtcp2)
vuora_add_library(gateway/webtransport vuora_core_session_gateway vuora_platform_quic)
vuora_add_library(gateway/data_plane vuora_gateway_webtransport vuora_platform_websocket vuora_platform_text)
vuora_add_library(gateway/archive vuora_core_ledger vuora_platform_text spdlog::spdlog SQLite::SQLite3 PkgConfig::libpq)
vuora_add_library(gateway/directory vuora_platform_http vuora_platform_text spdlog::spdlog)
vuora_add_library(gateway/access vuora_core_policy vuora_platform_text)
vuora_add_library(gateway/peers vuora_gateway_access vuora_core_session_gateway vuora_gateway_directory vuora_gateway_archive)
vuora_add_library(gateway/policy vuora_gateway_peers)
vuora_add_library(gateway/admin vuora_gateway_policy PkgConfig::prometheus)
vuora_add_library(gateway vuora_gateway_admin vuora_gateway_data_plane)

# The programs.
file(GLOB command_sources CONFIGURE_DEPENDS cli/*_command*.cc)
vuora_add_program(vuora "${PROJECT_DESCRIPTION}" ${command_sources})
target_link_libraries(vuora PRIVATE vuora_gateway)
set_target_properties(vuora PROPERTIES VUORA_USES_LTO ON)

vuora_add_library(media/clip vuora_core_base)
add_subdirectory(media)

# The C library's tcp_info lacks fields of the kernel's, and the two headers conflict.
set_source_files_properties(gateway/data_plane/tcp_statistics.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
