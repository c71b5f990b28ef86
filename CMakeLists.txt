cmake_minimum_required(VERSION 3.25)
project(Tessera VERSION 0.6.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
# Assertions guard invariants, never input, and stay on in every build.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers
  # GCC 12 reports these inside its own library at -O2 (GCC bugs 105329, 105562, 107852).
  "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized;-Wno-array-bounds>"
  "$<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overflow;-Wno-stringop-overread>"
  # Clang reports this inside that library's std::stable_sort.
  $<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)

set(TESSERA_SANITIZE "" CACHE STRING "What to pass to -fsanitize=, such as address,undefined")
if(TESSERA_SANITIZE)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS")
  add_compile_options(-fsanitize=${TESSERA_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TESSERA_SANITIZE})
endif()
option(TESSERA_CLIENT_ONLY "Build only tessera-client, with none of the relay's libraries" OFF)
if(TESSERA_CLIENT_ONLY)
  set(CMAKE_CXX_FLAGS_RELEASE "-O2 -w") # Warnings are for the full build.
endif()
if(TESSERA_SANITIZE MATCHES thread)
  include_directories(BEFORE cmake/tsan)
endif()

# Paths are hashed as relative to the checkout, so all checkouts on a machine share one cache.
# In depend mode a header that is edited during a build cannot leave an object under the wrong hash.
set(CMAKE_CXX_COMPILER_LAUNCHER
  env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 CCACHE_DEPEND=1 ccache)
add_link_options(-fuse-ld=mold)

include(CTest)
include(GNUInstallDirs)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

add_subdirectory(packaging)
if(TESSERA_CLIENT_ONLY)
  include(cmake/ClientOnly.cmake)
  return()
endif()
tessera_add_subdirectories(src)
if(BUILD_TESTING)
  tessera_add_subdirectories(tests)
  tessera_add_subdirectories(bench)
endif()
