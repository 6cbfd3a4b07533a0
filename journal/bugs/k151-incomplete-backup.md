# K151: the documented backup omitted three entries

- **Found by** a model that did not write the code, with `replaced_disk_loses_registrar_state.py`.
- **Cause.** The table of the data directory lacked `registrar-1/`, `uploads-1` and the denylist, and no test read it.
- **Fix.** The table lists every entry.
- **Test.** `TestDocumentedBackupRestoresANode` reads that table, fails for an entry that it omits, and restarts a registrar and a limited node from what it says to restore.
