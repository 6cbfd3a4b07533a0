# K17: `check` reported healthy records as `low 0/7` during a join or leave

Found by a tester, a model that did not write the code, at 42cce5c.

**Cause.** A check took the view once. Members with a newer one refused its challenges, and a refusal counted as a missing copy.

**Fix.** A batch whose group has changed, or in which a member has another view, is challenged again in the latest view, up to 6 times.
If the disagreement lasts and the record is not proved saved, the result is an error, which `check` repeats and finally prints as `unknown`.

**Test.** `TestCheckDoesNotCountOtherViewsAsMissingCopies`.

**Cost.** A member that disagrees for good adds 1.6 s and 5 further challenges to each check of its groups.

## A group that changes during the holder's read

- **Found by** the same script at f9a6f465: `low 7/7` for 290 records, in 2 of 99 checks. It failed in 3 of 3 further runs at aa26e3ce, and in 3 of 7 at 83bab2e6. The one run of the first pass had passed by chance.
- **Cause.** A holder compared the group before its disk read, and afterwards only for the flag that it would give a receipt. If a leave arrived meanwhile, it gave a proof without that flag. With 3 such holders the record counted as not saved, and nothing was repeated.
- **Fix.** A changed group is a view mismatch after the read too, so the gateway asks again. The script then passed 8 of 8 runs, side by side with those of 83bab2e6.
- **Test.** `TestCopyProofReportsAGroupThatChangesDuringTheRead`.
