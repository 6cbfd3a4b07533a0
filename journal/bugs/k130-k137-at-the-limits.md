# K130 to K134 and K137: open bugs at the limits

**Found by** a model that did not write the code, which traced the [run on 1,000 nodes](../decisions/full-size-baseline.md) on one machine.
They are left to the work on speed, and no fix is attempted here. Each test runs in virtual time, in under a second, and is expected to fail.

## K130: a lagging node receives each member record many times

- **Cause.** Each mismatch of views starts a table exchange, limited only per peer (`membership/exchange.go`). Only a difference of over 192 records is downloaded under a lock. Concurrent merges all verify a record before any stores it.
- **State.** Open. In an experiment, a bound on the exchanges lowered 1,004 kB to 111 kB, and hardly changed the read p99.
- **Test.** `TestKnownBugConcurrentExchangesRepeatRecords`: 7 exchanges receive 840 records to store 120. One exchange is the control.

## K131: background work does not yield the processor

- **Cause.** The governor limits bytes, starts at 16 GiB/s and never goes below 24 MiB/s (`qos/budget.go`), which a starved node does not reach. Gossip, summaries and handshakes bypass it. Read handlers wait behind all of them in Go's run queue.
- **State.** [Fixed](k131-background-work-keeps-the-processor.md).

## K132: reads get 429 on an idle link

[Fixed](k132-scheduling-delay-refuses-reads.md).

## K133: most audits count as failed

See [k133-failed-audits.md](k133-failed-audits.md).

## K134: an activation needs all its answers in one round

- **Cause.** Each round discarded the replies of earlier ones, and some member is always paused.
- **State.** Fixed for confirmations, which [keep their replies](lost-members-stay-active.md): `activation_needs_one_round.py` now synchronizes the returner among 204 members in 8.9 s, where 60 s were not enough. `TestConfirmationsOfSeveralRoundsAddUp` shows that.
  Open for the pings before an activation: `MayActivate` starts a new `pingRound` at each call. Above 200 members it does without a silent member only if that will have the newcomer on its panel and can be evicted, so displaced members that pause in turn keep a newcomer joining. That case follows from the code, and was not run.
- **Test.** `TestKnownBugPingsOfSeveralRoundsDoNotAddUp`: among 40 members, two sets of 6 are silent in turn, and no round succeeds. A round without silent members is the control.

## K137: false alarms

- **A pause reported a failed disk.** Fixed: `TestPausedProcessIsNoHang`.
- **One blocked cell failed `/readyz`.** [Fixed](k137-blocked-cell-and-early-advice.md).
