# The client core as WebAssembly. scripts/build-web configures it with Emscripten.
cmake_minimum_required(VERSION 3.25)
project(vuora_wasm LANGUAGES C CXX)

set(SOURCE_PACKAGES "" CACHE PATH "Holds the sources of bearssl, isal and mbedtls, and the Boost and fmt headers")
cmake_path(SET source_directory NORMALIZE "${PROJECT_SOURCE_DIR}/../../src")
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
add_compile_options(-DNDEBUG -fwasm-exceptions "-ffile-prefix-map=${source_directory}=src")

# Constant-time AES-GCM, HMAC and X25519, for everything after the handshake.
file(GLOB_RECURSE sources "${SOURCE_PACKAGES}/bearssl/src/*.c")
list(FILTER sources INCLUDE REGEX
     "/(aes_ct64(_ctr|_enc)?|ghash_ctmul64|gcm|hmac|sha2small|ec_c25519_m31|ccopy|...32.e)\\.c$")
add_library(bearssl STATIC ${sources})
target_include_directories(bearssl SYSTEM PUBLIC "${SOURCE_PACKAGES}/bearssl/inc"
                           PRIVATE "${SOURCE_PACKAGES}/bearssl/src")
target_compile_options(bearssl PRIVATE -O3)

# The TLS 1.3 handshake, which BearSSL lacks.
file(GLOB sources "${SOURCE_PACKAGES}/mbedtls/library/*.c")
add_library(mbedtls STATIC ${sources})
target_include_directories(mbedtls SYSTEM PUBLIC "${SOURCE_PACKAGES}/mbedtls/include")
target_compile_definitions(mbedtls PUBLIC MBEDTLS_CONFIG_FILE="${PROJECT_SOURCE_DIR}/mbedtls_config.h")
target_compile_options(mbedtls PRIVATE -Os)

file(GLOB sources "${SOURCE_PACKAGES}/isal/erasure_code/ec_base*.c" "${SOURCE_PACKAGES}/isal/crc/crc*_base*.c")
list(FILTER sources EXCLUDE REGEX "_(test|perf)\\.c$")
add_library(isal STATIC ${sources})
target_include_directories(isal PRIVATE "${SOURCE_PACKAGES}/isal/include")
target_compile_options(isal PRIVATE -O3)

add_library(core_options INTERFACE)
target_include_directories(core_options INTERFACE "${source_directory}")
target_include_directories(core_options SYSTEM INTERFACE "${SOURCE_PACKAGES}/include")
target_compile_definitions(core_options INTERFACE FMT_HEADER_ONLY)
# A 64-bit count in a braced list of sizes narrows here, and nowhere else.
target_compile_options(core_options INTERFACE -Os -Wno-c++11-narrowing)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(core ${sources})
target_compile_options(core PRIVATE -Wall -Wextra -Werror -Wno-missing-field-initializers)
target_include_directories(core PRIVATE "${source_directory}/../include")
target_link_libraries(core PRIVATE core_options bearssl mbedtls isal embind)
foreach(directory IN ITEMS base protocol repair congestion transport session/endpoint/common session/endpoint/client)
  string(REPLACE "/" "_" library "core_${directory}")
  file(GLOB sources CONFIGURE_DEPENDS "${source_directory}/core/${directory}/*.cc")
  list(FILTER sources EXCLUDE REGEX "_(openssl|ipsec_mb)\\.cc$")
  add_library(${library} STATIC ${sources})
  set_target_properties(${library} PROPERTIES UNITY_BUILD ON)
  target_link_libraries(${library} PRIVATE core_options)
  target_link_libraries(core PRIVATE ${library})
endforeach()

# Above -O1 the linker runs wasm-opt, and conda-forge's is too old for this Emscripten.
target_link_options(core PRIVATE -O1 -Wl,--strip-all -fwasm-exceptions -sEXPORT_ES6 -sENVIRONMENT=worker -sFILESYSTEM=0
                    -sDYNAMIC_EXECUTION=0 -sALLOW_MEMORY_GROWTH -sSTACK_SIZE=1MB)
