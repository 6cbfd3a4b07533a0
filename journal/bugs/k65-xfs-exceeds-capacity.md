# K65: on XFS the directory exceeded its capacity

Found by a tester, a model that did not write the code, at 42cce5c. XFS allocates blocks beyond the end of a growing file. The store freed them only when it sealed a segment: an open one of 21 MB took 50 MB.

**Fix.** On XFS, a write that extends a file first allocates exactly its blocks, which leaves no delayed allocation to speculate on. This is in `vfs`, and so covers the logs too.
A truncation after each write would also free them, but would destroy a concurrent append.

**Test.** `TestOpenSegmentsKeepNoSpareBlocksOnXFS`, which needs root.

**Cost.** An `fstat` per write and an `fallocate` per extending write. Serial uploads of 200 kB on a loop device of a busy machine: 513 to 578 per second before, 450 to 514 after, in 3 runs. Those of 2 kB were no slower.
Segments that grow at the same time may interleave more on the disk, which was not measured.
