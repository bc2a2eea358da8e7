find_package(GTest REQUIRED)

# Run as one process each, these suites would take most of a sanitizer run's time, on one core.
# They must use only the virtual clock, because CI runs them beside the compilers.
set(sharded_suites lab_simulator core_transport core_session_gateway)
set(shard_count 16)

function(vuora_add_test name program)
  add_test(NAME ${name} COMMAND ${program} --gtest_brief=1 ${ARGN} WORKING_DIRECTORY "${PROJECT_SOURCE_DIR}")
endfunction()

function(vuora_add_test_shards suite)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    vuora_add_test(${suite}.${index} ${suite}_test ${ARGN})
    set_property(TEST ${suite}.${index} PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=${shard_count} GTEST_SHARD_INDEX=${index})
    set_property(TEST ${suite}.${index} PROPERTY LABELS simulated)
    if(suite STREQUAL "lab_simulator")
      set_property(TEST ${suite}.${index} PROPERTY COST 1) # The longest tests start first.
    endif()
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
  target_include_directories(${suite}_test PRIVATE .)
  target_link_libraries(${suite}_test PRIVATE vuora_${suite} GTest::gmock GTest::gtest_main)
  if(NOT suite IN_LIST sharded_suites)
    vuora_add_test(${suite} ${suite}_test)
  elseif(NOT VUORA_SANITIZERS STREQUAL "thread")
    vuora_add_test_shards(${suite})
  elseif(suite STREQUAL "lab_simulator")
    # The other tests of the sharded suites run the product on one thread, where TSan has nothing to find.
    vuora_add_test_shards(${suite} --gtest_filter=SimulatorTest.*)
  else()
    continue()
  endif()
  add_dependencies(unit_tests ${suite}_test)
endforeach()

# For their PostgreSQL server.
if(TARGET gateway_archive_test)
  target_link_libraries(gateway_archive_test PRIVATE vuora_lab_process)
  target_link_libraries(gateway_admin_test PRIVATE vuora_lab_process)
endif()
# For the desktops and clients of its sessions.
if(TARGET core_session_gateway_test)
  target_link_libraries(core_session_gateway_test PRIVATE vuora_core_session_endpoint)
endif()
# libvuora exports only the C API, and its tests also issue tokens and accept connections.
target_link_libraries(endpoint_api_test PRIVATE vuora_platform_io)
