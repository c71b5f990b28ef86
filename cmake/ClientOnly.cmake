# The build of tessera-client alone. It is mostly made once, with an empty cache, so the headers
# that nearly every source reads are compiled only once. journal/client-build.md has the times.

add_link_options(-B/usr/bin) # A cross compiler does not look for mold there.
list(INSERT CMAKE_CXX_COMPILER_LAUNCHER 1 CCACHE_SLOPPINESS=pch_defines,time_macros)
foreach(folder base config ledger monitor net rpc transfer wire)
  add_subdirectory(src/core/${folder})
endforeach()
tessera_add_subdirectories(src/edge)

function(tessera_share_headers first)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" HEADERS)
  list(TRANSFORM arg_HEADERS REPLACE ".+" "<\\0>")
  target_precompile_headers(tessera_${first} PRIVATE ${arg_HEADERS})
  foreach(other IN LISTS arg_UNPARSED_ARGUMENTS)
    target_precompile_headers(tessera_${other} REUSE_FROM tessera_${first})
  endforeach()
endfunction()

set(common algorithm chrono cmath deque filesystem functional list map memory mutex optional ranges
  set span unordered_map variant boost/circular_buffer.hpp boost/container/small_vector.hpp
  boost/container/static_vector.hpp boost/unordered/unordered_flat_map.hpp fmt/format.h)
tessera_share_headers(base config ledger net wire HEADERS ${common})
# Only headers of other namespaces, so that no source finds a name twice.
list(APPEND common ledger/block.h wire/channel.h wire/messages.h wire/statements.h)
tessera_share_headers(transfer tcp HEADERS ${common})
tessera_share_headers(neighbours client notify runner HEADERS ${common} transfer/assembler.h
  transfer/push/pieces.h transfer/tracking/tracker.h wire/carried.h wire/neighbour_messages.h)

# A precompiled header still leaves each source to instantiate the templates of Asio, CLI11 and the
# JSON library. So the sources of each of these folders are compiled as one, and must not give one
# private name two meanings.
set_target_properties(tessera_bridge tessera_client_cli tessera_monitor tessera_rpc
  PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
