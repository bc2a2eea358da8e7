cmake_minimum_required(VERSION 3.25)
project(vuora VERSION 0.4.0 DESCRIPTION "Fair, paced remote desktop streaming" LANGUAGES C CXX)

# A project that includes this one, as with FetchContent, gets only libvuora by default.
string(COMPARE NOTEQUAL "${PROJECT_SOURCE_DIR}" "${CMAKE_SOURCE_DIR}" is_subproject)
option(VUORA_BUILD_TESTS "Build the unit tests" ${PROJECT_IS_TOP_LEVEL})
option(VUORA_BUILD_BENCHMARKS "Build the peers and experiments, which need libsrt and liburing" OFF)
option(VUORA_LIBRARY_ONLY "Build only libvuora, which needs no server or media library" ${is_subproject})
# It removes 15% of the gateway's instructions. It is off here because it adds a CPU minute to each link of the gateway,
# and scripts/setup turns it on; see journal/link-time-optimization.md.
option(VUORA_LTO "Link the gateway, the lab and libvuora with GCC's link-time optimization" OFF)
set(VUORA_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

add_subdirectory(src)
if(NOT VUORA_LIBRARY_ONLY)
  add_subdirectory(lab)
  add_subdirectory(benchmarks EXCLUDE_FROM_ALL)
  add_subdirectory(packaging)
endif()

if(VUORA_BUILD_BENCHMARKS)
  add_subdirectory(experiments)
endif()

if(VUORA_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests/unit)
endif()

if(VUORA_BUILD_TESTS AND NOT VUORA_LIBRARY_ONLY)
  add_subdirectory(tests/fuzz)
endif()
