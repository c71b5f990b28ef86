# operator-233: `check` passed settings that `run` refuses

- **Found by:** A model tester.
- **How it showed:** It called three sound: `feed_listen` on the monitor's port, another relay's `data_dir`, and an interface without XDP. A second relay also took over the first one's `control_socket`.
- **Cause:** Each port was tried by itself, and whoever answered at the control socket was taken for this relay.
- **Fix:** The two ports are compared, and another relay's answer at the socket refuses `check` and `run`. If nobody answers there, `check` refuses a locked `data_dir`. Linux 6.1 tells whether a driver has XDP only to one who attaches a program, which resets many interfaces. So `check` says that it has not tried that.
- **Test:** `Cases.check_passes_what_run_refuses`.
