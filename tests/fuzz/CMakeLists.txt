# One libFuzzer program holds every target. scripts/fuzz builds it with Clang; other builds list it for clang-tidy.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(fuzz_targets OBJECT EXCLUDE_FROM_ALL ${sources} ../unit/core/session/gateway/test_gateway.cc)
target_include_directories(fuzz_targets PRIVATE ../unit)
target_link_libraries(fuzz_targets PUBLIC vuora_gateway vuora_endpoint vuora_lab_records vuora_media_clip)

if(VUORA_SANITIZERS MATCHES "fuzzer")
  add_executable(fuzzer)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(fuzzer PRIVATE fuzz_targets)
endif()
