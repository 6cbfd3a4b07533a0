# K90: slow readers of the member table took 1.2 GiB

- **Cause.** Each request held the whole encoded table, and only records had a memory budget.
- **Fix.** The table is encoded one member at a time, from a snapshot of pointers. Every stream, and every document above 64 KiB, counts against one budget that closes stalled clients when it is full. It is separate from that of records, so neither starves the other.
- **Result.** `members_memory_unbounded.py`, 32 readers among 10,000 members: the resident set went from 66 to 1,274 MiB, and now from 74 to 68 MiB.
- **Rejected.** A shared encoded table would be stale after `POST /v1/members/sync`, and slow readers would each keep another version.
- **Tests.** `TestLargeResponsesShareABudget`, `TestLargeDocumentLastsWhileItProgresses`.
