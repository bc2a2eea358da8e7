cmake_minimum_required(VERSION 3.16)
project(vuora_example C)

find_package(vuora 0.1 REQUIRED)
find_package(Threads REQUIRED)
foreach(name call echo stream)
  add_executable(${name} ${name}.c)
  target_link_libraries(${name} PRIVATE vuora::vuora Threads::Threads)
endforeach()
