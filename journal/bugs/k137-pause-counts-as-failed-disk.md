# K137, first half: a paused process reported a failed disk

Found by a tester, a model that did not write the code, at aa26e3ce. After 10 pauses of 25 s inside an fsync, 4 nodes logged `disk_failed`.

**Cause.** The age of a disk operation included the time in which the process was stopped.

**Fix.** Ages use a clock that advances by at most 4 s after its latest tick, and the daemon ticks it every 2 s. A check that runs before the first tick after a pause is therefore right too. 30 pauses now give no alarm.
Requiring two overdue checks was rejected, because the first check of a disk that really hangs would pass, however late it came.

**Cost.** One wake-up every 2 s. The simulator does not start the ticks, so a pause still counts there.

**Test.** `TestPausedProcessIsNoHang`.
