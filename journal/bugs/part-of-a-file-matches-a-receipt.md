# `receipt verify --file` accepted a truncated file

- **Found by** a tester, a model that did not write the code, at c80ea2a7: exit 0 for a file of 47 MiB that was cut to its first 262,144 bytes.
- **Cause.** The command accepted any CID among the tree's blocks. Each chunk of a file, and each subtree of 174 chunks, is also a valid file.
  A receipt of an `import --manifest` list had the same fault, because it lists each chunk as a record.
- **Fix.** The CID must be a root, an entry of a directory, or a link of a block that is not dag-pb (`CollectEntryCIDs`). A record that the receipt names by its own CID matches only a file of that name.
- **Elsewhere.** `client.VerifyReceipt` and the deposit page compare no local file.
- **Test.** `TestPartOfAFileDoesNotMatchAReceipt`, whose 6 refusals all failed before the fix.
- **Cost.** A receipt of a list of blocks no longer matches the tree's small files. A part that is also a whole file of the tree still matches, because names are not compared.
  A second tester found that a file that `put` stored under its own CID as its name no longer matches once it is renamed. Its receipt equals that of one line of a list of blocks,
  so no rule can accept one and refuse the other. The refusal stays, and its message names both cases.
