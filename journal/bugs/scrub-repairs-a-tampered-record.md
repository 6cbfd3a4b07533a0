# The scrub repaired a record that a test had altered

- **Found by** a loaded run of CI, in which `TestTamperedDiskMakesRunVoid/altered_record` got no error. It did so in 2 of 40 runs, 4 at a time on 5 cores.
- **Cause.** The test was wrong. It altered a record of a running node, whose first scrub starts after 5 s, at a random key. If the benchmark took that long to stop the nodes, the record could be intact again, and the run was rightly valid.
- **Evidence.** In each of the 40 runs the flip took the intact records from 172 to 171, so it never missed, and the verification's listing saw it. With a wait of 10 s after the flip, 3 of 6 nodes had the record in a new arrival segment, 6.3 to 6.8 s after the benchmark's start. Exactly those runs had no error.
- **Fix.** The case flips the same bytes after the final verification has stopped the nodes, and before it reads the disks. It expects the same error.
