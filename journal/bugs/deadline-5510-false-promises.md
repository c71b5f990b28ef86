# deadline-5510: relays that promise a block and send nothing make it late (open)

- **Found by:** a model tester.
- **How it showed:** Seven relays of eight answered each request with "queued for 700 ms". A block of 1.5 MB took 9 to 16 s, and 0.6 to 1.5 s if they said `absent`. Three liars of four gave 4 to 6 s.
- **Cause (read):** A broken promise is no failure in `Download::on_deadline`, and a new one resets `futile_requests_`. So a client waits out about three promises at each relay, the nearest first.
- **Not tried yet:** While a new tip has brought no byte, to ask twice as many untried relays after each broken promise. That adds requests just when ports are full, so it belongs with the work on overload.
- **Test:** `Cases.liars_promises_make_block_late`, expected to fail.
