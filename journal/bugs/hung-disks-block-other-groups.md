# Hung disks in one group refused uploads to all groups

- **Found by** a tester, a model that did not write the code, at cbdbe8e: 3 of 14 nodes had frozen filesystems under 400 uploads/s of 8 kB, and 38% of the uploads to healthy groups got 429. 42cce5c saved them.
- **Cause.** One queue of 32 MiB bounded all small writes that wait for disks. Writes to the hung group stay for 25 s, and filled it.
- **Fix.** Each member has its own backlog, which a write leaves with that member's receipt. A write waits only while fewer than 5 members of its group have room.
  It gets 429 once too many of them have given no receipt for 5 s, because waiting writes fill the gateway's upload budget.
- **Test.** `TestHungDisksDelayNoWriteToAnotherGroup`, `TestPendingWriteWaitsOnlyForItsOwnQuorum`. On processes, 5,671 of 5,671 uploads to healthy groups were saved, against 3,628 of 5,681 before.
  With forwarded writes, 200/s of 60 kB, all 1,924 were saved, against 708 of 1,933 at 42cce5c.
- **Cost.** With an fsync of 2 s on 7 of 8 processes, 616 of 3,000 concurrent uploads of 8 kB got 429, against none in one slower run before. With 1 s, 2,000 of 2,000 are still saved.
  With 3 of 7 disks frozen for 7 s, 861 of 2,500 concurrent uploads got 429, where the parent commit saved all (2 runs each, by a tester).
  Overloaded disks also [let some uploads time out](overloaded-disks-reported-as-unavailable.md).
- **Rejected.** A queue for each group, which bounds no member's requests on 32 rings.
- **Open.** A forwarded write counts for all 7 members until the forwarder replies, and as suspended on the uplink. In the run above, that delayed healthy groups by up to 5.3 s, and by 4 s in the simulator. `TestForwardedWritesToHungDisksDelayNoOtherGroup`.
  The entry node cannot tell a forwarder that waits for disks from one whose uplink is full, so a fix needs the forwarder to report its receipts one by one.

**The forwarded case is fixed** by [the flow controller](../decisions/flow-control.md), in which the forwarder admits the write.
