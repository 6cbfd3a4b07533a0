# K142: a clean restart after pruning read the store again

Found by a tester, a model that did not write the code, at aa26e3ce. After a join and SIGTERM, 6 of 7 nodes raised "store files were copied or modified".

**Cause.** A hole changes its segment's stamp. New stamps were logged only with another write to the tombstone log, and the last holes have none after them.

**Fix.** Stamps are logged 10 s after a hole, which also covers later crashes, and at a stop, after the last hole. No node of the script raises the alarm now.
`Store.Close` would log them too, but it waits for rewrites that the governor can delay.

**Cost.** At most one more fsync every 10 s while a node punches holes.

**Test.** `TestRestartAfterHolesVerifiesNoSegment`.
