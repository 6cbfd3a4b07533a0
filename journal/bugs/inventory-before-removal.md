# The checker took the time of a decision for that of the removal

`damaged-bytes` on 32 rings at e6934d51, on a machine with a load average of about 500, reported one violation of P5:
a node listed a key at 30.022 s, and later the key was "neither on its disk nor deleted in its log".

The log did have that deletion, with 6 proofs and `decided_at` = 30.001 s. A pruner reads its clock under the commit lock, applies the commit rule, and then removes the keys
from the index. A listing does not take that lock. So a pruner that is preempted between the two steps still lists a key after `decided_at`, here for at least 22 ms.
The checker concluded that the node had stored the record again and then lost it.

| Option | Verdict |
| --- | --- |
| Log a time that is read after the removal | Rejected: the logged age would no longer be the one that the commit rule judged. |
| Allow more clock skew | Rejected: it loosens every check of P4, and no bound is right. |
| Bound the removal by the decision and by the time of the outcome's entry, which is written after the removal | **Chosen.** |

That applies only to an inventory. A receipt or proof after the decision is still a violation if the copy is then gone (`TestVoteAfterADecisionNeedsALaterDeletion`).

The interval had started at the challenge, and now starts at the decision, which is stricter. With it the recorded history of that run has no violation.
`TestJudge` has an inventory on each side of the outcome's time.
