# K121: concurrent downloads deadlocked on the read budget

- **Found by** a model that did not write the code. Of 40 anonymous downloads of one CAR file of 1 MB, 35 got status 200 and then no byte, and 30 of 31 reads of a record of 200 kB got 429.
- **Cause.** Hold and wait. A started response kept its share of the budget, and retried a refusal of more for 2 minutes. A `HEAD` did the same for 20 s.
- **Fix.** A response that is refused memory releases all of its own, waits for twice the refused share, and continues: a file at its offset, an index at its entry, and a CAR file by repeating its walk without the bytes that it has sent.
  New requests for trees leave free what is waited for. A `HEAD` repeats the whole request. A read that outlives its request keeps the request's share.
- **Options that failed, by reasoning.** Letting the oldest download exceed the limit makes all others wait for one slow client. Aborting the youngest truncates ordinary downloads. A CAR file's need is unknown before its walk, so it cannot be reserved at the start.
- **Test.** `TestResponseHoldsNoMemoryWhileItWaits`, `TestDownloadsThatFillTheBudgetAllFinish`. The 40 downloads now end as 35 complete and 5 with an immediate 429, in about 6 s.
- **Cost.** None while memory is free. Each wait makes a CAR file read its earlier blocks again, at most 5 times, because the share doubles from 7.5 MiB to 192 MiB.

## Found in the fix

A tester, a model that did not write the code, showed that a response which needed 118 MiB waited for 192, beside 44 MiB of other downloads. It was cut after 2 minutes, and new requests got 429 meanwhile. It now continues with an eighth more than it was refused, and takes twice that only if it is free (`TestResponseContinuesOnceItsRefusedShareIsFree`).
