# K13: a leaver departed with an unreadable last copy

Found by a tester, a model that did not write the code, at 42cce5c. An hour after its start, a leaver took a read error for permanent and departed.
Its group had been waiting for that data, so reads of the record turned from 503 to 404, although the block became readable again.

**Cause.** A timer decided that the data was not needed.

**Fix.** The leaver does not know the keys of what it cannot read. After the hour it therefore reads one missing key in each cell near it, and departs only once each has answered "not found".
A group gives that answer only if it has every saved record without the leaver. Otherwise the leaver stays, with an alarm that `leave` prints.

Never departing would be simpler, but one bad sector would then block a leave for good in a healthy network.

**Tests.** `TestLeaverKeepsUnreadableLastCopy` with its mutation, and `TestLeaverWithUnreadableDataDepartsAfterAnHour` for the healthy network.

**Cost.** About 450 reads on 32 rings, only for such a leaver. It also waits while a nearby cell is undecided for another reason.
