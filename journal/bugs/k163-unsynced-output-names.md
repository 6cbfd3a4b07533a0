# K163: a power loss removed the name of an output

- **Found by** `power_loss_removes_receipt.py`, at 216cdb68.
- **Cause.** Each file was synced and renamed, but no directory was synced.
- **Fix.** `outputfile.Directory.Close` syncs every directory in which the run has written, removed or found an entry, and the path to the output. From 33 directories on, they share one `syncfs` where that is reliable. A sync after each rename would double the syncs of an export. `Replace`, `prune-log fetch`, `init`, `join` and `network init` sync theirs too. `createFileAt` had dropped the error of `Close`.
- **Cost.** An export of 2,000 directories with one file each to ext4 takes 0.27 s, against 0.22 s (medians of 5).
- **Tests.** `TestCloseSyncsEveryName`, `TestReplaceSyncsTheName`, `TestOnlyAFailedSyncOfADirectoryIsAnError`.
