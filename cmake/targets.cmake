# Defines a static library from every source file in `directory`, which is relative to the current source directory.
# src/core/base becomes vuora_core_base, and lab/check vuora_lab_check. The remaining arguments are its dependencies.
function(vuora_add_library directory)
  get_filename_component(directory "${directory}" ABSOLUTE)
  file(RELATIVE_PATH name "${PROJECT_SOURCE_DIR}" "${directory}")
  string(REGEX REPLACE "^src/" "" include_prefix "${name}")
  string(REPLACE "/" "_" target "vuora_${include_prefix}")
  file(GLOB sources CONFIGURE_DEPENDS "${directory}/*.cc")
  add_library(${target} STATIC ${sources})
  string(REGEX REPLACE "/${include_prefix}$" "" include_directory "${directory}")
  target_include_directories(${target} PUBLIC "${include_directory}")
  target_link_libraries(${target} PUBLIC ${ARGN})
endfunction()

# `mode` is INCLUDE or EXCLUDE. The remaining arguments are the names of source files, without the extension.
function(vuora_filter_sources target mode)
  list(JOIN ARGN "|" names)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources ${mode} REGEX "/(${names})\\.cc$")
  set_target_properties(${target} PROPERTIES SOURCES "${sources}")
endfunction()

# Defines a program in the build directory. The remaining arguments are the files of its subcommands.
function(vuora_add_program name description)
  set(main_file "${PROJECT_SOURCE_DIR}/src/cli/main.cc")
  add_executable(${name} "${main_file}" ${ARGN})
  target_link_libraries(${name} PRIVATE CLI11::CLI11)
  # These files only declare options, and optimizing CLI11 triples their compile time.
  target_compile_options(${name} PRIVATE -Og)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
  target_compile_definitions(${name} PRIVATE VUORA_VERSION="${PROJECT_VERSION}")
  set_property(SOURCE "${main_file}" PROPERTY COMPILE_DEFINITIONS
               VUORA_PROGRAM_NAME="${name}" VUORA_PROGRAM_DESCRIPTION="${description}")
endfunction()
