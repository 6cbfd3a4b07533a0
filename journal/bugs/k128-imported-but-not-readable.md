# K128: valid archives were truncated, refused, or imported but not exportable

- **Found by** a tester, a model that did not write the code, at aa26e3ce.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `large_chunk_text_file_truncated.py` | An abandoned read-ahead was charged to the next one. | The reader of [K111](k111-range-of-a-file-with-data-and-links.md) counts only the blocks that it uses. | `TestFileOfLargeChunksIsReadAfterASeek` |
| `deep_car_cannot_be_exported.py` | The recursive walk stopped at 2,048 links. | It is iterative, without a limit. | `TestCAROfADeepChainIsComplete` |
| `valid_ipld_blocks_refused.py` | The decoder's budget, its signed integers, and a reservation of 64 times the block | [A scanner](k122-decoder-memory.md) | `TestDataModelBlocksTakeMemoryInProportionToTheirSize` |
| `trustless_requests_refused.py` | A raw block had to be a record, and the end of a path UnixFS. | Neither has to be. | `TestPathMayEndAtABlockOfAnyCodec` |
| `export_panics_on_largest_size.py` | The size of a buffer overflowed. | The minimum comes first. | `TestFileOfTheLargestSizeFails` |

- **The kind.** The readers' limits now apply at the import: `import --car` lists each directory as `export` does, looks up each name of a sharded one, and computes each file's depth, memory and overhead with the reader's own rule. `import` bounds a directory's index. `TestImportCARAcceptsOnlyWhatExportAndCheckRead`, `TestImportRefusesADirectoryThatCannotBeListed`.
- **Rejected.** Refusing deep DAGs at the import: version histories are ordinary, and some are already stored.
- **Cost.** `import --car` keeps the directories' blocks and the files' sizes in memory until its end. It refuses malformed UnixFS trees that it used to store, after it has saved their blocks other than the root.
