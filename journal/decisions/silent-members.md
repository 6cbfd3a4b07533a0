# What a successor does about a silent member

Figures are from the capacity model unless marked as measured. Comparisons have 1,000 nodes, 300 hours and seed 1.
*Under 5* is the mean share of keys with under 5 live copies, in ppm. *Late* is surplus freed after over 30 minutes.

## Problem

A successor ended its deferral when one of the 6 other members was silent at a poll. With 5% of the nodes paused, that is a quarter of all polls.
Transfers doubled, and the returns then left so much surplus that a quarter of it was late. The targets were 22 Mbit/s, 2% late and 60 ppm.

## Options

Commits dbeb3f13 and 82b1e83f have all of these, behind environment variables. With 5% paused:

| Rule | Mbit/s | Under 5 | Late, % |
| --- | --- | --- | --- |
| Repair at the first silent poll, as before | 41.4 | 24 | 23.6 |
| Wait for the eviction | 21.8 | 117 | 6.2 |
| The same, and audits join no queue above 19 s. All further rows have that | 21.8 | 117 | 2.1 |
| Repair after 6 minutes of silence | 27.2 | 75 | 3.4 |
| After 8 minutes, with 5 polls per lease | 21.9 | 105 | 2.1 |
| When the silences of a group add up to 10 minutes, with 5 polls per lease | 24.2 | 93 | 2.6 |
| After a time learnt from the last 32 silences; the last 128 | 22.8; 23.6 | 109; 99 | 2.2; 2.4 |
| Wait for the eviction, but repair at once with 3 silent | 22.8 | 109 | 2.3 |
| Wait, with a repair delay of 2 hours; 1 hour | 25.4; 30.7 | 86; 56 | 3.3; 5.9 |
| Copy from the first silent poll, and stop when the member answers | 29.6 | 53 | 5.1 |
| The same from 4 minutes on | 25.1 | 81 | 3.0 |
| The same only with 2 silent | 25.3 | 86 | 2.8 |
| Wait, and stop any repair once 6 members are complete again | 21.4 | 120 | 2.0 |

**All lie near one curve: 60 ppm costs about 29 Mbit/s.** A pause of 8 minutes looks like a crash until the eviction at 10.
The rule of 8 minutes only fits the model's longest pause, and polls five times as often.

Without pauses, waiting for the eviction costs copies and saves little: 22.0 Mbit/s and 119 ppm, against 22.8 and 64.

Two ways to shorten the copy after the eviction, without pauses, from 119 ppm:

| Change | Under 5 |
| --- | --- |
| An urgent range interrupts the running download. The daemon does so, and the model does not | 114 |
| An urgent range arrives twice as fast: a bound for two successors that copy half each. Not built | 83 |
| An urgent range is limited only by its 5 sources' uplinks | 49 |

So a rule that waits for the eviction reaches 60 ppm only if its copy takes about 2 minutes instead of 8.

## Decision

`repairpolicy.ChooseAction` serves the daemon and the model. A silence never ends a deferral. It starts a provisional copy, in 16 parts, which stops when the member answers. That happens if:

- the node's latest silences ended in more evictions than recoveries. A counter that saturates at 4 did better than the learnt times, which are noisy;
- under 4 holders answer, so that the group takes no writes. That costs 0.2 Mbit/s against a limit of 3;
- the eviction is overdue, because it may never come.

| | Mbit/s | Under 5 | Late, % |
| --- | --- | --- | --- |
| 5% paused | 21.8 | 111 | 1.5 |
| No pauses | 22.1 | 70 | 0.2 |

The counter starts at "wait" with each process, which costs a few ppm without pauses. With 2,000 nodes for 30 days and pauses, four seeds gave 22.8, 22.1, 22.0 and 21.7 Mbit/s, so the target is met only within their spread.
A paused newcomer, for which a node has deferred a cell, ended that deferral too, and no longer does. The repetition of a poll after 1/16 of a lease is gone.

One run each with all 40,000 nodes gave 21.6 Mbit/s, 110 ppm and 1.1% late with pauses, for 7 days, and 21.7, 64 and 0.4% without, for 30 days.
With pauses, 0.55% of the keys were unwritable on average, and the median large return took 36 minutes instead of 22. That run takes about 4 minutes of one core for each day.

## Audits: the model was wrong, not the daemon

**Wrong guess: the daemon needs a rule to wait for a paused prover.** It joins no queue above 19 s and surveys again for each batch, so a member that resumes takes over at once.
`TestResumedMemberReplacesASlowDisk` shows that. The model had committed whole ranges to the returner's disk, for hours.

The model's limit matters: 5, 19 and 60 s leave 2.6, 2.0 and 1.4% late. It uses 19 s plus the read of one range, 62 s in all, because the daemon alternates batches where the model reads 4 GB at once.
I chose that after seeing these figures. The check is a network without pauses, whose median large return takes 22 minutes without a limit, 25 with 19 s, and 23 with 62.

Two more corrections: a member that is catching up counts as copying (0.2 Mbit/s less), and a pause no longer discards a download. With slow uplinks, that had made the model collapse.

## Two successors both copied

After a second eviction the nearer successor should copy. Each compared the distances at the first key of its own deferred part, so each could find the other nearer.
Both then waited for a lease, and both copied. The old rule had hidden that, because the first successor copied before the eviction. Both now use the last key of the whole cell.

## Against real processes

`bench churn --emulated --nodes 50 --node-size 80MB --full 0` on 8 cores, against the mean of three seeds of the model. Each measured column is one run.

| | Model | 11 minutes, spare CPU (ecf9b5b5) | 14 minutes, beside the test suite (aaa25329) |
| --- | --- | --- | --- |
| Seconds to free the median byte of a return | 2.9 | 3.0 | **5.9** |
| Its p99 | 11.3 | 9.5 | 12.9 |
| Median large return | 11.4 | 8.9, of 2 | **18.1**, of 1 |
| MB moved per departure | 36.8 | 37.3 | 34.8 |
| MB freed per departure | 24.8 | **16.8** | **16.5** |
| Read p99, ms | | 630: valid | 1,968: void |

With spare CPU the times and the transfers are within 25%. The freed bytes are a third lower. The end of a short run cuts the long absences off, which would explain that, but I did not check it.

```sh
fenwick sim --nodes 50 --records 2930 --record-size 195kB --uploads 0.5 --client-share 0.02 --duration 480h --hour 1m \
  --churn 0.11 --paused 0.05 --bytes-per-seek 340kB --repair-delay-bytes 18MB    # a minute in the result is a real second
```
