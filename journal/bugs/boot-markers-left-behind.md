# Tests and benchmarks left their nodes' files in /dev/shm

- **Found by** a model that did not write the code: about 14,000 empty files after a day of tests.
- **Cause.** `init` and each clean stop create a boot marker outside the data directory. Only `fenwick demo` and the devnets of test/cluster removed theirs.
- **Fix.** Whatever removes data directories first removes the markers of the keys in them: the benchmarks, the checker's runs and the tests. `devnet down` keeps the directories, and so the markers.
  The clean-stop rule is unchanged: a missing marker only withholds a confirmation.
- **Limit.** A directory that a user removes leaves one empty file until the next reboot.
- **Test.** `TestRemoveBootMarkersKeepsThoseOfOtherDirectories`.
