# K111: a range of a file with both data and links had other bytes

- **Found by** a tester, a model that did not write the code, at aa26e3ce (`file_with_data_and_links_wrong_range.py`). Bytes 0 to 9 were those of offsets 10 to 19, with status 206.
- **Cause.** boxo's reader ignores the data of a block with links, and seeks by declared sizes that nothing compared with the blocks. The same held for the prefix that a resumed export keeps, and for `entity-bytes`.
- **Fix.** `tree.File` walks the blocks itself. A block's sizes must agree with each other and with what its parent declares, also in the empty blocks after the last byte. A range cannot see a wrong size in a block that it skips, so `import --car` compares all of them, and stores no root otherwise. For such a file that was stored block by block, no two successful reads disagree, and a whole read fails.
- **Rejected.** Refusing blocks with data and links: UnixFS allows them. Checks around boxo's reader: it does not show which parent a block belongs to.
- **Test.** `TestEveryRangeOfAGeneratedFileHasItsBytes` and `TestFileWithAWrongSizeFailsBeforeAnyWrongByte` compare with a plain concatenation on 1,300 generated files. `TestImportCARAcceptsAFileOnlyIfAllItsSizesAgree`.
- **Cost.** 400 MiB by curl took 0.62 to 0.84 s, against 0.66 to 0.74 s (6 runs each, 12 nodes on 3 cores). A stored file without `blocksizes`, or with wrong ones, could be read from its start before. It is now an error, and only `export --car` and `?format=raw` return its blocks.

## Found in the fix

A tester, a model that did not write the code, showed that files which `import --car` of aa26e3ce had stored and read no longer read: those with a right `filesize` and absent, wrong or surplus `blocksizes`. The children of such a block are now read in order without skipping, and their sum is checked. `import --car` still refuses new ones. A second tester then made one range read without end, so skipped content now counts against the limit of a file's overhead (`TestSeekPastChildrenOfUnknownSizeIsBounded`). More than 16 surplus sizes, or wrong ones with a right sum, remain an error. `TestStoredFileWithOnlyARightTotalIsRead` shows it. The generator of `TestFileWithAWrongSizeFailsBeforeAnyWrongByte` expects a file that only omits a zero size to be read.
