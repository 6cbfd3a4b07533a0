# K118: `check` called healthy records low during a join, and `--cid` took the wrong file

Found by testers, models that did not write the code, at aa26e3ce. The first part is a regression of [K17](k17-check-during-a-change-of-view.md).

## A change of the group

**How it showed.** `low 7/7` for 33 of 2,000 records during a plain join.

**Cause.** A holder whose view changed during its read gave a proof without the flag for a receipt, and the entry node took 7 answers as final.
K17's test replaced whole replies by refusals, so it never had such a proof. The later fix of the holder left the entry node's rule, which still misjudged holders of the earlier release, and newcomers whose take-over is unconfirmed.

**Fix.** The entry node repeats a round if enough members gave proofs but too few may give receipts, or if the group has changed and any proof is missing. After 6 rounds the record is "not checked".
A member in another view counts as unfinished, so `--min-copies 7` gives `unknown` and not `low`. A confirmation is repeated in the new group too.

**Cost.** A check of such a record takes up to 1.6 s more.

**Tests.** `TestCheckRepeatsProofsWithoutReceipts`, `TestCheckCountsAnotherViewAsUnfinished` and `TestConfirmationIsRepeatedInANewGroup`.

## The wrong file

**How it showed.** With `scans/index.pdf` and `scans/scans/index.pdf` in one import, `check --cid` said `missing` and `restore --cid` failed.

**Cause.** The longest suffix of the name that was a file decided.

**Fix.** Both commands try each suffix until the checksum matches. A candidate that cannot be read makes the verdict `unknown`, not `missing`. Each wrong candidate costs its download.

**Test.** `TestCheckAndRestoreTryEachSuffixOfAName`.
