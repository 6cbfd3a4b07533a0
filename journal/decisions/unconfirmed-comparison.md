# A comparison before the confirmation of a take-over

An independent check scripted a wrong "not found". Three newcomers complete a cell while its old members have their records only in memory, and are then cut off with 2 of those.
The other 5 lose power, forget the newcomers and save a record, which the 5 on the far side vote absent. Confirmation withheld only receipts, although a complete comparison also assumes that its sources keep the new group.

In a second form the newcomers lose their leases, and the partition heals while the 5 holders are stopped. That failed on 1 of 4 seeds before [the narrower rule 2](faulty-holders.md), and on all 4 with it, because the newcomers counted as continuous.
My argument for that rule had taken it from rule 1 that no later write uses an older group. The model has no table that is not saved, and so could not show it.

| Option | Verdict |
| --- | --- |
| Withhold absent votes until the confirmation | The confirmation can arrive after the write, and the second form remains. Not built. |
| Start no comparison before the confirmation | A cell that is catching up would give no proofs until then, and one that is never confirmed would raise no alarm. Not built. |
| A comparison that begins before the confirmation is at most incomplete, and is repeated as soon as that arrives | Chosen. `TestForgottenNewcomersGiveNoAbsentVote` passes 8 of 8 runs, and none without it. |

A node near its peers already waited for the confirmation, and pays nothing. A distant one compares each cell once more per step. That cost was not measured.
