cmake_minimum_required(VERSION 3.25)
project(WaitForHeight LANGUAGES CXX)

find_package(Tessera 0.1 REQUIRED)
add_executable(wait_for_height wait_for_height.cpp)
target_link_libraries(wait_for_height PRIVATE Tessera::client)
