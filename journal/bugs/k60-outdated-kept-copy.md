# K60: the audit accused a node that left, rejoined and was evicted

- **Found by** a tester, a model that did not write the code, at 42cce5c. `rejoined_then_evicted.py`. A new mirror also passed the outdated copy off as a leaver's log.
- **Cause.** Every kept copy of a departed node counted as its final log.
- **Fix.** A copy is final only if the table shows that the node left by itself. Otherwise the mirror keeps what it has beyond the copy, and an evicted or revoked node gets a notice instead of counting as a leaver.
- **Test.** `TestCopyFromEarlierLeaveAccusesNoEvictedNode`, which also checks that a real leaver is still accused.
- **Cost.** Once the gateway no longer lists a leaver, a copy shorter than the mirror's is not reported. The mirror keeps the longer one.
