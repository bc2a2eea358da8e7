# Every test build compiles the targets. One libFuzzer program holds them all; scripts/fuzz links and runs it.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(fuzz_targets OBJECT EXCLUDE_FROM_ALL ${sources} ../unit/session_gateway/test_gateway.cc)
target_include_directories(fuzz_targets PRIVATE ../unit)
target_link_libraries(fuzz_targets PUBLIC vuora_session_gateway vuora_session_endpoint vuora_lab_scenario vuora_clip)
add_dependencies(unit_tests fuzz_targets)

if(VUORA_SANITIZERS MATCHES "fuzzer")
  add_executable(fuzzer)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(fuzzer PRIVATE fuzz_targets)
endif()
