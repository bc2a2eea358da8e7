pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)

add_library(experiment_support STATIC main.cc traffic.cc)
target_link_libraries(experiment_support PUBLIC benchmark_support)

foreach(name stage_cost threading)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE experiment_support)
  add_dependencies(benchmark_programs ${name})
endforeach()
target_link_libraries(stage_cost PRIVATE PkgConfig::liburing)

file(GLOB capacity_controller_sources CONFIGURE_DEPENDS capacity_controller/*.cc)
add_library(capacity_controller STATIC ${capacity_controller_sources})
target_link_libraries(capacity_controller PRIVATE vuora_core_congestion)
add_dependencies(benchmark_programs capacity_controller)
