# A segment that was truncated in a record's trailing zeros counted as put back

- **Found by** a tester, a model that did not write the code, at 3940a40. It was a regression of [the check for restored files](segment-restored-while-running.md).
- **Symptom.** The node raised "a store file was put back", and its leave never ended, even after restarts.
- **Cause.** `checkLostData` scanned the lost data beyond the end of the file, where the parser reads zeros. Those completed the entry, which a start never indexes.
- **Fix.** The scan ends at the file's present size.
- **Test.** `TestTruncationInTrailingZerosIsNoRestoredFile`.
- **Cost.** None.
