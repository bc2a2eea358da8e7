# Defines the static library vuora_<directory> from every source file in src/<directory>.
# The remaining arguments are its dependencies.
function(vuora_add_library directory)
  string(REPLACE "/" "_" target "vuora_${directory}")
  file(GLOB sources CONFIGURE_DEPENDS "${PROJECT_SOURCE_DIR}/src/${directory}/*.cc")
  if(sources)
    add_library(${target} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(${target} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${target} ${scope} "${PROJECT_SOURCE_DIR}/src")
  target_link_libraries(${target} ${scope} ${ARGN})
endfunction()

# Defines a program in the build directory. The remaining arguments are cli/main.cc and its subcommands' files.
function(vuora_add_program name description)
  add_executable(${name} ${ARGN})
  target_link_libraries(${name} PRIVATE CLI11::CLI11)
  # These files only declare options, and optimizing CLI11 triples their compile time.
  target_compile_options(${name} PRIVATE -Og)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
  target_compile_definitions(${name} PRIVATE VUORA_VERSION="${PROJECT_VERSION}")
  set_property(SOURCE "${PROJECT_SOURCE_DIR}/src/cli/main.cc" PROPERTY COMPILE_DEFINITIONS
               VUORA_PROGRAM_NAME="${name}" VUORA_PROGRAM_DESCRIPTION="${description}")
endfunction()
