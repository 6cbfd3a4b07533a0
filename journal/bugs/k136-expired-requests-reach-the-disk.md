# K136: a slow disk read for requests that had expired

- **Found by** a model that did not write the code, by reading. 16 requests that expired behind blocked reads caused 16 further reads.
- **Cause.** The transport checked the caller's deadline only before the handler, which then waited up to 10 s for a read permit.
- **Fix.** The transport passes the remaining time in `Message.Timeout`. Reads of records, parts, digests, absent votes and logs wait for a permit at most that long.
- **Not changed.** A write still waits for the permit to verify its stored copy. A read that has started is not interrupted.
- **Cost.** One more field in a message in memory. The wire format is the same.
- **Tests.** `TestExpiredRequestIsNotReadFromDisk`, `TestHandlerGetsTheRemainingTimeout`.
