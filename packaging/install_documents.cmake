# Installs the README, the changelog and docs/ into one directory, and adapts their relative links to that layout.
# A link to any other file becomes that file's path in the source tree.
cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH source_directory)
set(document_directory "${CMAKE_INSTALL_PREFIX}/share/doc/vuora-gateway")
file(GLOB source_paths "${source_directory}/docs/*")
list(APPEND source_paths "${source_directory}/README.md" "${source_directory}/CHANGELOG.md")
file(INSTALL ${source_paths} DESTINATION "${document_directory}")

list(FILTER source_paths INCLUDE REGEX "\\.md$")
foreach(source_path IN LISTS source_paths)
  file(READ "${source_path}" text)
  if(source_path MATCHES "/(README|CHANGELOG)\\.md$")
    # Makes each relative link start in docs/, like those of the other pages.
    string(REGEX REPLACE "\\]\\(([^#:)][^:)]*)\\)" "](../\\1)" text "${text}")
  endif()
  string(REPLACE "](../docs/" "](" text "${text}")
  string(REGEX REPLACE "\\]\\(\\.\\./(README|CHANGELOG)\\.md" "](\\1.md" text "${text}")
  string(REGEX REPLACE "\\[([^][]*)\\]\\(\\.\\./([^#)]*)[^)]*\\)" "\\1 (source tree: `\\2`)" text "${text}")
  cmake_path(GET source_path FILENAME file_name)
  file(WRITE "$ENV{DESTDIR}${document_directory}/${file_name}" "${text}")
endforeach()
