# Each script is a test, and so is each of its lines "# Variant: [NAME=VALUE...] [--flag...]".
# The scripts hold programs to the promises' deadlines and limits on memory, and preload libraries
# into them, none of which a sanitizer's build allows.
if(TESSERA_SANITIZE)
  return()
endif()

# A case mostly waits, and takes a third of a core. These take about one, and three at their peak.
set(heavy_cases
  candidates_outlive_mempool catching_up_starves_new_tips cut_lets_pruning_pass_fork
  deep_fork_not_delivered easier_retarget_hides_lag emptied_relay_meets_fault
  failed_merge_fills_disk floor_waits_behind_side_block front_fails_in_a_block
  full_relay_swallows_uploads lab_hosts_agree_with_one_host large_branch_stalls_when_one_relay_lags
  long_absence_then_tip_falls merge_damage_goes_unheeded
  pool_headers_fill_memory race_waits_behind_old_side_block rebuild_from_replaced_snapshot
  regained_blocks_were_pruned scrub_stalls_on_lost_log slow_start_after_large_blocks
  validator_deep_reorg_crawls validator_large_branch_stalls validator_pruned_after_short_stop
  validator_pruned_node)
# These have missed their times on a crowded machine, or run the lab. CI too leaves them three cores.
set(timed_cases backlog_crawls_over_tcp withheld_branch_never_passes_volunteer
  dead_relay_stalls_search_for_fork
  catching_up_starves_new_tips lab_hosts_agree_with_one_host
  lab_hosts_void_a_lost_run ready_before_older_headers regained_blocks_were_pruned
  shaper_other_rates_starves_tips stranger_keeps_volunteer_rebuilding_headers
  validator_large_branch_stalls)

function(tessera_case script variant)
  cmake_path(GET script STEM name)
  separate_arguments(words UNIX_COMMAND "${variant}")
  set(flags ${words})
  list(FILTER words INCLUDE REGEX "^[A-Z_]+=")
  list(FILTER flags EXCLUDE REGEX "^[A-Z_]+=")
  string(JOIN "/" test Cases.${name} ${words} ${flags})
  # ctest's own limit kills at once, and would leave no logs.
  add_test(NAME ${test} COMMAND timeout --foreground 600 env ${words} ${script} ${flags})
  set_tests_properties(${test} PROPERTIES LABELS cases TIMEOUT 630 SKIP_RETURN_CODE 77
    FIXTURES_REQUIRED bcoin WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    ENVIRONMENT "TESSERA_BUILD=${CMAKE_BINARY_DIR};PYTHONDONTWRITEBYTECODE=1")
  if(name IN_LIST timed_cases)
    set_tests_properties(${test} PROPERTIES PROCESSORS 3 LABELS "cases;timed")
  elseif(name IN_LIST heavy_cases)
    set_tests_properties(${test} PROPERTIES PROCESSORS 3)
  endif()
endfunction()

file(GLOB scripts CONFIGURE_DEPENDS *.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scripts})
foreach(script IN LISTS scripts)
  tessera_case(${script} "")
  file(STRINGS ${script} variants REGEX "^# Variant: ")
  list(TRANSFORM variants REPLACE "^# Variant: " "")
  foreach(variant IN LISTS variants)
    tessera_case(${script} "${variant}")
  endforeach()
endforeach()
