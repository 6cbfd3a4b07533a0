# The audit ignored a lost log once the gateway no longer listed its leaver

- **Found** during the work on a tester's reports at f30fe8d. The tester is a model that did not write the code.
- **Symptom.** `fetch --all` stopped reporting a leaver whose kept copies were lost.
- **Cause.** It checked only the nodes in `/v1/members`, which omits old departures.
- **Fix.** It checks every node of the mirror, and records each one's state in a marker file.
- **Test.** `TestMirrorRecordsStateOfUnlistedNode`.
- **Cost.** A node that is evicted and dropped from the list between two fetches is reported too, with a message that says so.
