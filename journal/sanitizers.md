# The cases and a soak under sanitizers

CI runs the unit tests and stories under the address and undefined-behaviour sanitizers, but not the cases, whose deadlines such a build misses.
They were run once by hand, on c6be8e33, fourteen at a time on a busy machine:

```sh
.ci/run asan
export TESSERA_BUILD=build-asan UBSAN_OPTIONS=log_path=/tmp/reports/each:print_stacktrace=1
export ASAN_OPTIONS=log_path=/tmp/reports/each:verify_asan_link_order=0:detect_leaks=0:handle_abort=1
```

**No sanitizer reported a fault of the programs,** in 506 cases and variants or in soak seed 5101. That had fronts, and every kind of fault but power cuts and upgrades.
A SIGSEGV that was sent to each of a relay's three processes did leave a report. Leaks were not looked for.

| Did not pass | Why | On a second run |
|---|---|---|
| Eight cases that preload a false clock | The sanitizer's allocator reads the clock while that library starts, and reports a double free inside `dlsym`. | They pass with `allocator_release_to_os_interval_ms=-1`. |
| Two that bound memory | Freed memory stays in quarantine. | They pass with `quarantine_size_mb=8`. |
| `ready_before_older_headers` | Its set-up's `submit` failed. | It reached its verdict. |
| `merge_damage_goes_unheeded` | A `submit` failed while the relay was building its coins again. | The same. |
| `front_holds_no_signing_key` | The script ran out of memory as it read the front's. | Not run. |
| The soak's deadlines, mostly in bursts of up to 700 blocks | The build is slow. | Not run. |

The soak's checker also named one crash. It was the recorder's own SIGKILL, which the supervisor logged 3.8 s later.
