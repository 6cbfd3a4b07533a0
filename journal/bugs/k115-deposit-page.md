# K115: the deposit page showed green for what it had not checked

Found by a tester, a model that did not write the code, in headless Chromium at aa26e3ce.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Green in 16 of 20 lookups of a file with a part on 4 holders | The verdict of 64 random parts stood for the file. | A sample is neutral, and says so. Green needs every part. |
| Green for a path that was never deposited | The path after the CID was dropped. | The gateway resolves it, and the page checks that entry. |
| Green for a receipt cut to 600 bytes | A regular expression took the root from it. | The page parses the whole receipt, and requires 5 signatures per record and every block of the tree. Where the browser has Ed25519, it verifies the holders' signatures. |
| One withheld file made a whole tree "withheld" | The check kept only counts. | It keeps each block's path, names the entries, and continues. |
| A file above the quota used it up | The page could not know the quota. | It asks `GET /v1/quota`, and compares that with the exact charge of the rest of the file. |
| A reload lost the receipt | The prompt covered only a running request. | It covers an unsaved receipt, also at "Deposit another file". |
| Dead ends after a changed file and a revoked code | Choosing the same file raises no event, and the field for the code was hidden. | The choice is cleared, and the field appears beside the button. |
| A bare "HTTP status 503" | The response to `HEAD` has no error code. | The page uses `GET`. |

The page does not decide who signed a receipt: its own gateway could tell it anything, so that stays with `fenwick receipt verify`.

**Result.** With 60 MB on 24 processes and 3 holders of one part killed, 4 lookups were neutral twice and a warning twice, and the check of every part was a warning. With all holders down, the page said that too few answered.

**Cost.** A file of more than 64 parts (16 MB) needs "Check every part" to become green. A deposit takes one more request.

**Tests.** `TestDepositPageIsGreenOnlyForWhatItHasChecked`, `TestDepositPageOffersAWayOnAfterEachFailure` and `TestQuotaReportsTheRemainingBytes`.

## Found in the fix

A tester, a model that did not write the code, found the page green for a damaged countersignature and for certificates without keys, and "no such file" for a saved file whose name is not UTF-8. The page now verifies countersignatures, requires the keys, and shows the directory of such a file. `TestDepositPageIsGreenOnlyForWhatItHasChecked` has the three cases.
