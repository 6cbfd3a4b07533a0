# 100 withheld records stopped every restore

- **Found by** a tester, a model that did not write the code, at 4e29e7c6 (`withheld_records_stop_restore.py`). No rerun reached the later files. `put` did the same.
- **Cause.** A permanent 451 counted towards the 100 gateway failures.
- **Fix.** It fails only its own file.
- **Test.** `TestWithheldRecordsStopNeitherPutNorRestore`.
