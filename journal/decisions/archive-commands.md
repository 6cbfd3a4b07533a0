# What the archive commands may leave out, rename or call saved

**Problem.** Used as an archivist would use them, the commands reported success for incomplete work. `import` dropped dotfiles and `put` dropped symbolic links, both with exit status 0.
`check` called an imported file `missing 0/7`. `restore` silently changed names from older bags.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Dotfiles in `import` | Keep Kubo's default and exit 1; include them | Include. A directory with a `.DS_Store` is ordinary, and `put` already included them. It changes such a directory's CID, so the changelog names `--hidden=false`. |
| Links in `put` | Follow; skip; fail | Fail, with a flag for each alternative. Following by default could publish a file outside the directory, permanently. |
| `../` in a manifest | Have `put` print other names; drop it in `restore` | Drop it with a note, as tar does. Other names would break `sha256sum -c`. |
| `%25` in a bag | Decode by the manifest's file name, as before; read `bagit.txt` | Read the declaration. Writers of version 0.97 did not escape `%`, and `put > photos-manifest-sha256.txt` was also taken for a bag. |
| Backslashes | Keep; convert | Convert an unescaped one, with a note: `sha256sum` escapes those that are part of a name. |
| The checksum of an imported file | Store an index from checksum to CID; recompute the blocks from the local file | Recompute. A content-addressed store has nowhere to put such an index. Without the file, `check` needs the CID and says so. |

The limit was thought to be 4 MiB, the size of a record. It is 256 KiB, the size of a chunk.

Of 12 generated variants of a manifest, 10 restore identically. Trailing spaces are kept with a note, because a name may end in one, and an empty file is refused.

**"Already saved".** `put` skipped a record with 5 provers. A newcomer proves before its take-over is confirmed, but gives no receipt, so in the simulator a write had 4 receipts
while a check found 5 provers. Making proofs wait for the confirmation would slow every take-over. Always uploading would end cheap resumption.
Instead each proof says whether its prover may give a receipt, by the function that the write path uses.

**A discarded prune log.** Two chains of one node verified, because the format allowed a new chain after a lost disk. An auditor cannot tell that from a deliberate discard, so both now fail.

**The administration token.** A Unix socket would need no secret, but it cannot be used from another machine, and its path is limited to about 100 bytes. A token derived from the node's key
could never be replaced. So it is a random file that the node creates. The CLI learns the directory from the gateway, which it must not trust: it sends the token only to the address in that directory's own configuration.
Revocations keep the upload token, because the authority's signature already authenticates them.

**Directory indexes.** PDFs are sent as attachments, because a browser's viewer runs their scripts. An index was cached as immutable, which is wrong once it can mark an entry as unavailable.
A version parameter on its links would have bypassed copies cached earlier, but programs that copy trees expect plain links.

## Flags of the rclone command at 7316e22

| Without | rclone 1.60 |
| --- | --- |
| `--http-no-head` | Silently omits each file whose `HEAD` fails, as after 20 s of a busy gateway |
| The cutoff | Takes a connection that breaks within 100 KiB for the end of a file |
| `--ignore-times`, which copies every file again | Keeps an existing file whatever its bytes |
| A new `--backup-dir` for each run | Deletes an existing file if its transfer fails, or replaces its backup with a partial file |
| `--no-unicode-normalization` | Silently omits a name that differs from a sibling's only in normalization |
| That `--local-encoding` (omit it on Windows) | Silently renames or merges names with `‛` (U+201B) or control pictures such as `␍` |
