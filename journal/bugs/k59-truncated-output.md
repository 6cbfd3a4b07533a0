# K59: interrupted commands left truncated files under their final names

- **Found by** a tester, a model that did not write the code, at 42cce5c. `restore_after_hangup.py`: after SIGHUP, no rerun of `restore` completed. `get -o` on a full disk destroyed the earlier file.
- **Cause.** `restore`, `export` and `get -o` wrote under the final name, and SIGHUP ended them without their clean-up.
- **Fix.** Package `outputfile` writes and syncs a temporary file, and renames it. SIGHUP cancels a command like SIGTERM, unless it is ignored as under `nohup`.
  Not used: `renameio`, whose temporary name contains the final one and so fails for long names, and hard links, which FAT and exFAT lack.
- **Test.** `TestInterruptedExportLeavesNoTruncatedFile`, `TestFailedGetKeepsOutputFile`, and the tests of `outputfile`.
- **Cost.** One fsync and one rename for each file. The check for an existing entry is atomic within the process only.
- **Failed attempt.** `get -o` at first always renamed. A second tester showed that this failed in read-only directories and on bind mounts, and changed the owner. In those cases it writes in place, as before: `TestReplaceKeepsOtherNamesOfTheFile`.
