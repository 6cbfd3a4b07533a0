# K93: SIGHUP stopped a node for good

- **Found by** `sighup_exit_prevents_restart.py`: the status was 0, after which `Restart=on-failure` does nothing.
- **Fix.** `node` ignores SIGHUP, so it also outlives its terminal. Other commands still clean up and stop.
- **Rejected.** A failure status would turn each log rotation into a restart and a catch-up.
- **Test.** `TestNodeIgnoresHangup`.
