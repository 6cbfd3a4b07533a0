# A restart with empty stores raises an alarm for a repaired eviction

- **Found by** the model that wrote the test of [another alarm](upgraded-newcomers-lack-a-tombstone.md), in the simulator. It was not tried on real processes.
- **Symptom.** A network of 14 members has one record. One member is evicted and repaired, and later all others restart. Members then report `possible_loss` for it, and 4 of 13 unwritten keys are unavailable. The saved record is readable.
- **Cause.** A node that starts with an empty store calls `ReportLostRecords`, as for a lost disk. That drops the history that accounted for the eviction. In a build without that call, the test does not show the bug.
- **Remedy.** Revoke the member that the alarm names.
- **Why it stayed open.** The call covers a store whose files were removed together with their list. Trusting such a store could turn this 503 into a wrong 404. No other fix was tried.
- **Test.** `TestKnownBugRestartOfEmptyStoresAfterAnOldEviction`, whose script shows it on 10 of 10 seeds. The control, `TestRestartOfNonEmptyStoresAfterAnOldEvictionRaisesNoAlarm`, writes 40 more records (0 of 10).
- **Fixed later** by [range checkpoints](../decisions/range-checkpoints.md). The regression test is `TestRestartOfEmptyStoresAfterAnOldEvictionRaisesNoAlarm`.
