# The dependencies of libvuora.dll, from the directory that scripts/build-windows fills.
set(sysroot "${CMAKE_FIND_ROOT_PATH}")

function(vuora_import_library target file)
  add_library(${target} UNKNOWN IMPORTED)
  set_target_properties(${target} PROPERTIES IMPORTED_LOCATION "${sysroot}/lib/${file}")
endfunction()

include_directories(SYSTEM "${sysroot}/include")
vuora_import_library(OpenSSL::Crypto libcrypto.lib)
vuora_import_library(OpenSSL::SSL libssl.lib)
vuora_import_library(PkgConfig::isal libisal.a)
add_library(fmt::fmt INTERFACE IMPORTED)

# The endpoints wait for readiness, which Asio's select backend provides and its completion ports do not.
add_compile_definitions(FMT_HEADER_ONLY BOOST_ASIO_DISABLE_IOCP _WIN32_WINNT=0x0A00 WIN32_LEAN_AND_MEAN NOGDI)
