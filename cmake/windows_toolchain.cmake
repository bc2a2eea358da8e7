# Cross-compiles libvuora for 64-bit Windows with Debian's mingw-w64. scripts/build-windows uses it.
# CMAKE_FIND_ROOT_PATH names the directory that holds the Windows libraries.
set(CMAKE_SYSTEM_NAME Windows)
set(CMAKE_SYSTEM_PROCESSOR AMD64)
set(CMAKE_C_COMPILER x86_64-w64-mingw32-gcc-posix)
set(CMAKE_CXX_COMPILER x86_64-w64-mingw32-g++-posix)
set(CMAKE_FIND_ROOT_PATH_MODE_PROGRAM NEVER)
set(CMAKE_FIND_ROOT_PATH_MODE_PACKAGE ONLY)
set(Boost_INCLUDE_DIR "${CMAKE_FIND_ROOT_PATH}/include")
