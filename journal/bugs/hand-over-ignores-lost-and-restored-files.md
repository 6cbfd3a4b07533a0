# A revoked node cleared its alarm beside a lost or restored store file

- **Found by** a reviewer, by reading, and by a tester on real processes. Both are models that did not write the code.
- **How it showed.** A revoked node started without a segment that had the only copies of some records. Its hand-over alarm cleared, and stayed clear after the file was put back, so the operator was told to wipe the disk.
- **Cause.** The hand-over covered the index and the unreadable data. Only a leave looked for restored files.
- **Fix.** If the start found a file missing or truncated, the alarm names it and lasts until a restart. After the hand-over the node looks for restored files once per lease, and raises the alarm again for one.
- **Test.** `TestHandOverWaitsForLostAndRestoredFiles`.
- **Cost.** A revoked node that has lost a file for good needs one restart, even if the records were repaired before its revocation.
- **A refuted lead.** While the last copies of one cell are refused, the node sends no second copies of any. That loses nothing: it still sends every other last copy, their groups repair those, and the alarm stays (`TestRefusedCellDelaysNoOtherLastCopy`).
