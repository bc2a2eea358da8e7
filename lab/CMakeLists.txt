# vuora-lab. A library depends only on libraries above it in this file.
vuora_add_library(scenario vuora_core_scheduler vuora_platform_text)
vuora_add_library(records vuora_lab_scenario vuora_core_session_gateway)
vuora_add_library(check vuora_lab_records)
vuora_add_library(report vuora_lab_check)
vuora_add_library(link vuora_lab_records)
vuora_add_library(workload vuora_media_clip vuora_lab_records vuora_endpoint PkgConfig::xxhash)
vuora_add_library(relay vuora_lab_link)
vuora_add_library(direct vuora_lab_relay vuora_endpoint)
vuora_add_library(simulator vuora_lab_link vuora_lab_workload vuora_lab_check vuora_lab_process)
vuora_add_library(process vuora_platform_io PkgConfig::httplib PkgConfig::libpq)
vuora_add_library(runner vuora_lab_process vuora_lab_check vuora_lab_workload vuora_lab_direct vuora_gateway)

file(GLOB command_sources CONFIGURE_DEPENDS cli/*.cc)
vuora_add_program(vuora-lab "Scenarios, the simulator and the checker of Vuora" ${command_sources})
target_link_libraries(vuora-lab PRIVATE vuora_lab_report vuora_lab_runner vuora_lab_simulator)
# The lab measures its own gateway, which must be optimized as the packaged one is.
set_target_properties(vuora-lab PROPERTIES VUORA_USES_LTO ON)
