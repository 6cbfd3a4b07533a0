# K48: a flipped bit on btrfs disabled a node, or gave a lasting loss

Found by a tester, a model that did not write the code, at 42cce5c. Btrfs answers a read of a damaged block with `EIO`. In the newest prune log that counted as a failed disk for good.
In a segment's footer it gave a false loss at every start, and the file was never freed.

**Prune log.** The node waited for the file, because a successor to an intact, unsealed file makes the chain invalid. From 2 s after the start it now reads the file block by block, past the page cache.
A block that fails 12 times while another is readable is damage: the file stays as it is, and the chain continues in the next. If no block is readable, the device may be at fault, so the node waits for an hour first.

**Footer.** Without the last block, recovery did not know where the entries end, so the footer could have held some. It now takes that end from the catalog, scans, and writes a new footer.
A segment that was sealed under 10 s before a crash has no such entry, and still counts as partly unreadable.

My first version trusted the cataloged end alone, and so lost data. A tester started a node with a truncated segment, whose end the catalog then had, and put the complete file back: the next start cut off its other 150 records.
The end now counts only after a read error, and only if the zeros before a footer follow it (`TestSegmentThatIsPutBackKeepsItsRecords`). One segment in 500 has too few of those, and counts as partly unreadable.

**Tests.** `TestBadBlockStartsTheNextFile`, `TestUnreadableFileCountsAsDamagedOnlyAfterAnHour` and `TestUnreadableFooterCostsOnlyAScan`, each with a mutation.

**Cost.** Such a start votes about 3 s later. If the block becomes readable after all, `verify` reports the break in the chain.
