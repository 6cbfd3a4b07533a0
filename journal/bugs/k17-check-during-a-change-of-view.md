# K17: `check` reported healthy records as `low 0/7` during a join or leave

Found by a tester, a model that did not write the code, at 42cce5c.

**Cause.** A check took the view once. Members with a newer one refused its challenges, and a refusal counted as a missing copy.

**Fix.** A batch whose group has changed, or in which a member has another view, is challenged again in the latest view, up to 6 times.
If the disagreement lasts and the record is not proved saved, the result is an error, which `check` repeats and finally prints as `unknown`.

**Test.** `TestCheckDoesNotCountOtherViewsAsMissingCopies`.

**Cost.** A member that disagrees for good adds 1.6 s and 5 further challenges to each check of its groups.
