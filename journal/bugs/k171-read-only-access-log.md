# K171: a node with a read-only access log started as healthy

- **Found by** `read_only_access_log_starts.py`, at 216cdb68.
- **Cause.** `EROFS` was excused, so that a node starts on a failed disk. `ProtectSystem=strict` gives it for `/var/log` too.
- **Fix.** It is excused only if the data directory gives it as well.
- **Test.** `TestReadOnlyAccessLogIsADiskFaultOnlyWithTheDataDirectory`.
