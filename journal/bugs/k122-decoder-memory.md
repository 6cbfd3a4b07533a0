# K122: decoding a small block took gigabytes

- **Found by** a tester, a model that did not write the code, at aa26e3ce (`cbor_block_memory.py`, `blocksizes_memory.py`, `deep_file_read_ahead_memory.py`). Anonymous reads raised a node's memory by 4,182, 1,560 and 2,309 MiB; now by 0, 22 and 3 MiB (1 run each).
- **Cause.** go-ipld-prime allocates what each nested map declares. Each packed byte of `blocksizes` became 8 in a growing list. boxo read ahead at every level of a file.
- **Fix.** dag-cbor and dag-json are scanned for links without building values, in under 10 times the block's size. A block with more `blocksizes` than links is refused before it is decoded. A file has 10 fetches in progress, whatever its depth.
- **Rejected.** The decoder's options: it would still take dozens of times a block's size, and refuse large valid ones.
- **Limit.** boxo still decodes the links of dag-pb, which the budget charges at 320 bytes each: 10 times the size with SHA-256 CIDs, and 40 times with empty inline ones.
- **Test.** `TestDataModelBlocksTakeMemoryInProportionToTheirSize`, `TestSurplusBlockSizesAreNotDecoded`, `TestReadAheadIsBoundedAtAnyDepth`. `FuzzLinkScanners` compares the links with go-ipld-prime's.
- **Cost.** dag-cbor that is well-formed but not canonical is accepted. dag-json that is not JSON, such as `00`, no longer is.
