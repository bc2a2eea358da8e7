foreach(name ledger_cost ledger_history ledger_shift)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE vuora_gateway_archive)
endforeach()

add_executable(security_cost security_cost.cc)
target_link_libraries(security_cost PRIVATE vuora_platform_io)

add_executable(fleet_sessions fleet_faults/fleet_sessions.cc)
target_link_libraries(fleet_sessions PRIVATE vuora_endpoint CLI11::CLI11)

add_executable(bad_peer_latency bad_peer_latency.cc)
target_include_directories(bad_peer_latency PRIVATE ../tests/unit)
target_link_libraries(bad_peer_latency PRIVATE vuora_gateway vuora_endpoint_api)

if(VUORA_BUILD_BENCHMARKS)
  add_executable(frame_cost frame_cost.cc)
  target_link_libraries(frame_cost PRIVATE vuora_lab_simulator)

  add_library(benchmark_support INTERFACE)
  target_include_directories(benchmark_support INTERFACE .)
  target_link_libraries(benchmark_support INTERFACE vuora_lab_workload vuora_lab_check vuora_gateway)

  pkg_check_modules(srt REQUIRED IMPORTED_TARGET srt)
  file(GLOB peer_sources CONFIGURE_DEPENDS peers/*.cc)
  add_executable(peer_benchmark ${peer_sources})
  set_source_files_properties(peers/main.cc PROPERTIES COMPILE_OPTIONS -O0)  # It only declares options.
  target_link_libraries(peer_benchmark PRIVATE benchmark_support vuora_endpoint CLI11::CLI11 PkgConfig::srt)

  add_custom_target(benchmark_programs)
  add_dependencies(benchmark_programs vuora vuora-lab vuora_endpoint_api peer_benchmark
                   bad_peer_latency fleet_sessions frame_cost ledger_cost ledger_history ledger_shift security_cost)
endif()
