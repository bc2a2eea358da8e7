find_package(GTest REQUIRED)

# Run as one process each, these suites would take most of a sanitizer run's time, on one core.
set(sharded_directories lab_simulator transport)
set(shard_count 16)

function(vuora_add_test name program)
  add_test(NAME ${name} COMMAND ${program} --gtest_brief=1 WORKING_DIRECTORY "${PROJECT_SOURCE_DIR}")
endfunction()

function(vuora_add_test_shards directory)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    vuora_add_test(${directory}.${index} ${directory}_test)
    set_property(TEST ${directory}.${index} PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=${shard_count} GTEST_SHARD_INDEX=${index})
  endforeach()
endfunction()

# Each directory tests the library of the same name: lab_check/ becomes lab_check_test, which links vuora_lab_check.
add_custom_target(unit_tests)
file(GLOB test_directories CONFIGURE_DEPENDS RELATIVE "${CMAKE_CURRENT_SOURCE_DIR}" */*_test.cc)
list(TRANSFORM test_directories REPLACE "/.*" "")
list(REMOVE_DUPLICATES test_directories)
foreach(directory IN LISTS test_directories)
  if(NOT TARGET vuora_${directory})
    continue()
  endif()
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  add_executable(${directory}_test EXCLUDE_FROM_ALL ${sources})
  target_include_directories(${directory}_test PRIVATE .)
  target_link_libraries(${directory}_test PRIVATE vuora_${directory} GTest::gmock GTest::gtest_main)
  if(directory IN_LIST sharded_directories)
    vuora_add_test_shards(${directory})
  else()
    vuora_add_test(${directory} ${directory}_test)
  endif()
  add_dependencies(unit_tests ${directory}_test)
endforeach()

# For its PostgreSQL server.
if(TARGET archive_test)
  target_link_libraries(archive_test PRIVATE vuora_lab_process)
endif()
# For the desktops and clients of its sessions.
if(TARGET session_gateway_test)
  target_link_libraries(session_gateway_test PRIVATE vuora_session_endpoint)
endif()
# libvuora exports only the C API, and its tests also issue tokens and accept connections.
target_link_libraries(api_test PRIVATE vuora_io)
