# A library depends only on libraries above it in this file.

# The desktop and the client. Everything above `io` is sans-I/O.
vuora_add_library(base Boost::headers fmt::fmt Threads::Threads)
vuora_add_library(protocol vuora_base OpenSSL::Crypto bulk_aead)
vuora_add_library(repair vuora_protocol PkgConfig::isal)
vuora_add_library(congestion vuora_protocol)
vuora_add_library(transport vuora_repair vuora_congestion)
vuora_add_library(session/endpoint vuora_transport)
vuora_add_library(io vuora_protocol OpenSSL::SSL)
if(NOT CMAKE_SYSTEM_NAME MATCHES "Linux|Android")
  set_source_files_properties(io/udp_socket.cc PROPERTIES HEADER_FILE_ONLY ON)  # Omits the Linux fast path.
endif()
vuora_add_library(endpoint vuora_session_endpoint vuora_io)
add_subdirectory(api)

if(VUORA_LIBRARY_ONLY)
  return()
endif()

# Real video.
vuora_add_library(clip vuora_base)
add_subdirectory(media)

# The gateway's sans-I/O core.
vuora_add_library(ledger vuora_protocol PkgConfig::xxhash)
vuora_add_library(scheduler vuora_protocol)
vuora_add_library(session/gateway vuora_transport vuora_scheduler vuora_ledger)

# Services.
vuora_add_library(text vuora_io nlohmann_json::nlohmann_json PkgConfig::tomlplusplus ${CSV_LIBRARY})
vuora_add_library(archive vuora_ledger vuora_io vuora_text spdlog::spdlog SQLite::SQLite3 PkgConfig::libpq)
vuora_add_library(http vuora_io nlohmann_json::nlohmann_json PkgConfig::httplib)
vuora_add_library(directory vuora_http vuora_text spdlog::spdlog)
vuora_add_library(admin vuora_session_gateway vuora_directory vuora_archive PkgConfig::prometheus)

# The gateway node.
vuora_add_library(gateway vuora_session_gateway vuora_io vuora_admin)

# Lab.
vuora_add_library(lab/scenario vuora_scheduler vuora_text)
vuora_add_library(lab/records vuora_lab_scenario vuora_session_gateway vuora_io)
vuora_add_library(lab/check vuora_lab_records vuora_scheduler)
vuora_add_library(lab/report vuora_lab_check)
vuora_add_library(lab/link vuora_lab_records)
vuora_add_library(lab/workload vuora_clip vuora_lab_records vuora_endpoint PkgConfig::xxhash)
vuora_add_library(lab/relay vuora_lab_link)
vuora_add_library(lab/simulator vuora_lab_link vuora_lab_workload vuora_lab_check)
vuora_add_library(lab/process vuora_io PkgConfig::httplib PkgConfig::libpq)
vuora_add_library(lab/runner vuora_lab_process vuora_lab_check vuora_lab_workload vuora_lab_relay vuora_endpoint vuora_gateway)

file(GLOB cli_sources CONFIGURE_DEPENDS cli/*.cc)
vuora_add_program(vuora "${PROJECT_DESCRIPTION}" ${cli_sources})
target_link_libraries(vuora PRIVATE vuora_lab_report vuora_lab_runner vuora_lab_simulator)
