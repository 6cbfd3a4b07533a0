# K126: the denylist leaked, and blocked unrelated entries

- **Found by** models that did not write the code, with five scripts and by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 71 of 80 reads returned a withheld record during a rewrite in place | The start of a list is a valid list | A rule ends only with a valid version that is 2 s old and that no process has open for writing, which a read lease shows |
| Rules for `Exhibit #4.txt`, `Minutes 10:30.txt` and a second CID had no effect and no error | The rest of the line passed as a comment or hint | A denying line has each of its meanings. A second rule on a line is also an error. |
| A legacy double hash missed dag-cbor and dag-json | Only two codecs were tried | Seven are, and that of the requested CID |
| A parent's CAR file had a file that a path rule withholds | Only the request's own path was checked | The walk checks each entry's path. An index omits a withheld symbolic link's target. |
| A block inside its CID, and a path with dot segments, matched no rule | Neither was normalised | Both are |
| An edit with the same size and modification time was not loaded | Those identified a version | The change time does, and each version is read again after 2 s |
| Unrelated trees got 451 for their empty file | No exemption | IPIP-383's empty blocks are exempt |
| An idle node read 1,280 MiB in 10 s | An oversized version was not remembered | It is |

- **Options that failed, by reasoning.** A delay alone lifts the rules while a download stalls. A lease alone misses a script that appends line by line. Rejecting `#` and `:` after a path would stop nodes whose lists have comments.
- **Test.** `failclosed_test.go` and `TestStalledWriterLiftsNoRule` in `server/denylist`, `TestCARHasNoWithheldPath`, `TestInlineBlockIsWithheld`.
- **Cost.** A removal takes 2 to 3 s instead of up to 0.5 s, and 5 minutes where the node cannot take a lease. A changed file is read twice. With legacy rules, a read computes 7 hashes instead of 2.
- **Limit.** A download that fails leaves a complete file that is shorter, which nothing tells from an intended edit.

## Found in the fix

A tester, a model that did not write the code, showed two more. A job that installed the same content every few minutes restarted the delay, so a removed rule never ended; only another digest does now. Rules above a `---` line, as after a concatenation, were taken for its YAML header; they are now applied and reported. The tests are `TestRemovedRuleEndsAlthoughTheFileIsInstalledRepeatedly` and `TestRuleInTheHeaderIsAppliedAndReported`.
Another tester saw by reading that a download which is retried every second would then lift every rule, so each write still postpones that by 2 s.
