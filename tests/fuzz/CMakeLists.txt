# One libFuzzer program holds every target. scripts/fuzz builds and runs it.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(fuzzer ${sources} ../unit/session_gateway/test_gateway.cc)
target_include_directories(fuzzer PRIVATE ../unit)
target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
target_link_libraries(fuzzer PRIVATE vuora_session_gateway vuora_session_endpoint vuora_lab_scenario vuora_clip vuora_io)
