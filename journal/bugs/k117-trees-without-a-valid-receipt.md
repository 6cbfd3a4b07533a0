# K117: some saved trees got an invalid receipt, or none

Found by testers, models that did not write the code, at aa26e3ce.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `import --receipt` exited 0, and `verify` missed the content of a block | A file had the bytes of one of the tree's directory blocks. The verifier kept the last record of that key, which had no content. | It keeps the record with content, so such existing receipts are valid too. |
| A CAR file with two roots got no receipt | The command's whole output was parsed as one CID. | Further roots go into `other_roots`, and each tree is verified. |
| `receipt create` refused a dag-cbor root | It resolved the root as UnixFS. | Only a path is resolved. |
| A root that its CID contains got none | It was taken for a record. | It stands for its children. Without any, it has nothing to sign and is left out. |

The writer and the verifier walk a tree with one function. The fix costs nothing; an older verifier checks only the first root.

**Tests.** `TestReceiptOfATreeWithAFileThatEqualsADirectoryBlock` and `TestEveryKindOfRootGetsAReceipt`.
