# The CAR file of an entity lacked the file's content

- **Found by** a model that did not write the code. For a file with fewer `blocksizes` than links, which a plain GET serves, `dag-scope=entity` was a complete 200 with 0 or 1 of 3 chunks. With one more, the handler panicked.
- **Cause.** `writeFileRange` selected links by the declared sizes, without the reader's check of them. It also omitted empty children at the ends of a file.
- **Fix.** Both use `checkBlockSizes`. A child at an unknown offset, or within the range, is written whole, so no declared size can remove a block from a whole file. A child that is no part of a file is an error.
- **Test.** `TestEntityCARHasEveryBlockOfAFile`, `TestEntityCARHasItsRangeWhateverTheBlockSizes`.
- **Cost.** A range of such a file has more blocks than it needs.
