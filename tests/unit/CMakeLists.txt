find_package(GTest REQUIRED)

# These take most of a sanitizer run's time. They must use only the virtual clock: CI may run them beside compilers.
set(simulated_suites lab_simulator core_transport core_session_gateway)
# Each of these tests of lab_simulator takes longer than a whole shard, so it starts first, in a process of its own.
set(slow_tests LongSessionTest.* Bottleneck/FaultSeedTest.*/2000000000019 Regression/FaultSeedTest.*/2000097016913)

function(vuora_add_test name suite)
  add_test(NAME ${name} WORKING_DIRECTORY "${PROJECT_SOURCE_DIR}"
           COMMAND "${PROJECT_SOURCE_DIR}/scripts/isolate" ${CMAKE_CROSSCOMPILING_EMULATOR} $<TARGET_FILE:${suite}_test>
                   --gtest_brief=1 ${ARGN})
  if(suite IN_LIST simulated_suites)
    set_property(TEST ${name} PROPERTY LABELS simulated)
  endif()
endfunction()

# ctest starts the tests with the highest `cost` first.
function(vuora_add_test_shards suite shard_count cost)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    vuora_add_test(${suite}.${index} ${suite} ${ARGN})
    set_tests_properties(${suite}.${index} PROPERTIES COST ${cost}
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

function(vuora_add_simulator_tests)
  list(JOIN slow_tests ":" slow_filter)
  vuora_add_test_shards(lab_simulator 16 2 --gtest_filter=-${slow_filter})
  foreach(filter IN LISTS slow_tests)
    string(REGEX MATCH "[0-9]+$|^[A-Za-z]+Test" name "${filter}")
    vuora_add_test(lab_simulator.${name} lab_simulator --gtest_filter=${filter})
    set_property(TEST lab_simulator.${name} PROPERTY COST 3)
  endforeach()
endfunction()

# Each directory tests the library of the same name: lab/check/ becomes lab_check_test, which links vuora_lab_check.
add_custom_target(unit_tests)
file(GLOB_RECURSE test_directories CONFIGURE_DEPENDS RELATIVE "${CMAKE_CURRENT_SOURCE_DIR}" *_test.cc)
list(TRANSFORM test_directories REPLACE "/[^/]*$" "")
list(REMOVE_DUPLICATES test_directories)
foreach(directory IN LISTS test_directories)
  string(REPLACE "/" "_" suite "${directory}")
  if(NOT TARGET vuora_${suite})
    continue()
  endif()
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  add_executable(${suite}_test EXCLUDE_FROM_ALL ${sources})
  if(suite MATCHES "^gateway(_data_plane|_peers)?$")
    target_sources(${suite}_test PRIVATE support/logger_environment.cc)
  endif()
  target_include_directories(${suite}_test PRIVATE .)
  target_link_libraries(${suite}_test PRIVATE vuora_${suite} GTest::gmock GTest::gtest_main)
  if(VUORA_SANITIZERS STREQUAL "thread" AND suite IN_LIST simulated_suites)
    # Their other tests run the product on one thread, where TSan has nothing to find.
    if(NOT suite STREQUAL "lab_simulator")
      continue()
    endif()
    vuora_add_test_shards(${suite} 16 2 --gtest_filter=SimulatorTest.*)
  elseif(suite STREQUAL "lab_simulator")
    vuora_add_simulator_tests()
  elseif(suite IN_LIST simulated_suites)
    vuora_add_test_shards(${suite} 16 0)
  elseif(suite STREQUAL "gateway_archive")
    vuora_add_test_shards(${suite} 4 1)
  else()
    vuora_add_test(${suite} ${suite})
  endif()
  add_dependencies(unit_tests ${suite}_test)
endforeach()

# For their PostgreSQL server.
if(TARGET gateway_archive_test)
  target_link_libraries(gateway_archive_test PRIVATE vuora_lab_process)
  target_link_libraries(gateway_policy_test PRIVATE vuora_lab_process)
endif()
# For the desktops and clients of its sessions.
if(TARGET core_session_gateway_test)
  target_link_libraries(core_session_gateway_test PRIVATE vuora_core_session_endpoint)
endif()
# libvuora exports only the C API, and its tests also issue tokens and accept connections.
target_link_libraries(endpoint_api_test PRIVATE vuora_platform_io)
