# The audit passed although an evicted member could not read its log

- **Found by** a tester, a model that did not write the code.
- **Symptom.** After a pruner's XFS had shut down and the node was evicted, `fetch --all` exited 0 with none of its deletions.
- **Cause.** The gateway answered 503 both for no reply and for a failed disk, and the auditor ignored every error of an evicted member.
- **Fix.** A failed disk gives 500, and the auditor ignores only 503 and timeouts.
- **Test.** `TestEvictedMemberWithFailedDiskIsReported`.
- **Cost.** The audit fails until that node is repaired or stopped. The client does not retry a member's read error.
