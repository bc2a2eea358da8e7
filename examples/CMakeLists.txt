cmake_minimum_required(VERSION 3.16)
project(vuora_example C)

find_package(vuora 0.1 REQUIRED)
find_package(Threads REQUIRED)
add_executable(echo echo.c)
target_link_libraries(echo PRIVATE vuora::vuora Threads::Threads)
