# K130 to K134 and K137: bugs at the limits

**Found by** a model that did not write the code, which traced the [run on 1,000 nodes](../decisions/full-size-baseline.md) on one machine.
The [runs after the fixes](../decisions/full-size-speed.md) show their sum.

## K130: a lagging node receives each member record many times

[Fixed](k130-repeated-member-records.md).

## K131: background work does not yield the processor

- **Cause.** The governor limits bytes, starts at 16 GiB/s and never goes below 24 MiB/s (`qos/budget.go`), which a starved node does not reach. Gossip, summaries and handshakes bypass it. Read handlers wait behind all of them in Go's run queue.
- **State.** [Fixed](k131-background-work-keeps-the-processor.md).

## K132: reads get 429 on an idle link

[Fixed](k132-scheduling-delay-refuses-reads.md).

## K133: most audits count as failed

See [k133-failed-audits.md](k133-failed-audits.md).

## K134: an activation needs all its answers in one round

Fixed for [confirmations](lost-members-stay-active.md), and for [pings, steps and evictions](k134-activations-and-evictions.md). Open for [rule 3](kept-answers-hide-a-copy.md).

## K137: false alarms

- **A pause reported a failed disk.** Fixed: `TestPausedProcessIsNoHang`.
- **One blocked cell failed `/readyz`.** [Fixed](k137-blocked-cell-and-early-advice.md).
