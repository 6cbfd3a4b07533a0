# A late restore of `prune-log/` made kept logs expire early

- **Found by** a model that read the code. The simulator confirmed it.
- **Symptom.** A keeper ran without its `prune-log/`, received a leaver's log, and then had its own restored. It passed on a copy that was 3 s old with the age 5 minutes, which was the uptime in the restored log.
  Expiry uses the same age, so a log with 90 days of uptime would remove the copy within an hour.
- **Cause.** A copy recorded a reading of the own log's uptime clock, which a restore moves.
- **Fix.** Each copy records its age, and the hourly expiry pass adds the running time. That write bypasses the disk checks, or a copy that was restored read-only would fail the node's disk.
- **Tests.** `TestRestoredPruneLogDoesNotAgeKeptLogs` and `TestReadOnlyKeptLogDoesNotFailTheDisk` in the simulator, `TestKeptLogExpiresAfterItsRunningTime`, `TestCopiesOfOneLeaveKeepTheirOrderAfterARestart`.
- **Cost.** `.departure` has version 2, and is rewritten hourly. A restart extends retention by up to an hour. The retention of copies from earlier releases restarts once.
- **Rejected.** One clock for all of `kept-logs/`, which a late restore of that directory would move.
