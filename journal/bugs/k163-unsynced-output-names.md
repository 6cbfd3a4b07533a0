# K163: a power loss removed the name of an output

- **Found by** `power_loss_removes_receipt.py`, at 216cdb68.
- **Cause.** Each file was synced and renamed, but no directory was synced.
- **Fix.** `outputfile.Directory.Close` syncs every directory in which the run has written, removed or found an entry, and the path to the output. From 33 directories on, they share one `syncfs` where that is reliable. A sync after each rename would double the syncs of an export. `Replace`, `prune-log fetch`, `init`, `join` and `network init` sync theirs too. `createFileAt` had dropped the error of `Close`.
- **Tests.** `TestCloseSyncsEveryName`, `TestReplaceSyncsTheName`, `TestOnlyAFailedSyncOfADirectoryIsAnError`.
