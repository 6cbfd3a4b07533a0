# K43: a node with a dead disk downloaded its records without end

Found by a tester, a model that did not write the code, at 42cce5c.

**Cause.** Every damaged copy was fetched once per second, whether or not the store could take it.

**Fix.** A replacement is downloaded only if the disk works and has room for it. The attempts for each copy back off from 1 s to a lease duration, which also covers copies that nobody can supply.

**Tests.** `TestNodeDownloadsNoReplacementThatItCannotStore` and `TestReplacementWaitsForItsRetryTime`.

**Cost.** After a long failure, a replacement comes up to 5 minutes later. The downloads still have the priority of reads on the link, paced as repairs.
