# A restored segment without a catalog entry was unlinked

- **Found by** a tester, a model that did not write the code, at 6aa622b; 42cce5c has it too. An interrupted copy of `store/` lacked `tombstones` and half of a segment, which was completed under the running node.
  The next sort unlinked it. With the other stores removed, 60 of 120 saved records were lost.
- **Cause.** The [scan before an unlink](segment-restored-while-running.md) ended where the catalog said that the file ends.
- **Fix.** A segment that the start finds without its writer's footer, or without a catalog entry, is scanned to the file's present end before it is salvaged, truncated or unlinked, and before a hole covers its last data block or its footer.
- **Test.** `TestUncatalogedSegmentThatIsCompletedWhileOpenKeepsItsRecords`, with two mutations.
- **Cost.** Those steps read the footer of a segment that a crash left open.
