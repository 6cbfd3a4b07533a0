# The checker excused two kinds of late eviction

- **Found by** a model that did not write the code, in a unit test of the judge.
- **Symptom.** With 4 of 10 nodes destroyed and none evicted, P7 was unjudged. And if no poll succeeded around an eviction's deadline, neither the eviction nor its successor's missing record was a violation.
- **Cause.** The count of remaining members left out destroyed ones that were still listed. A successor was excused until the first poll without the member, even if no poll had shown the eviction to be late.
- **Fix.** A destroyed node counts while it is listed, and excuses its successor only if it was listed after its deadline.
- **Tests.** `TestLateEvictionBesideOtherLosses`, and "successor votes without the record while no poll succeeds" in `TestJudge`. Both failed without the fix.
