# `check` called records with 7 copies `low` on a slow link

- **Found by** a model that followed a tester's lead of 6 of 7 copies on slow links.
- **Symptom.** Through gateways with 1 or 1.5 Mbit/s and a router queue of 500 ms, 2 of 10 checks of 204 healthy records reported `low 2/7` or `low 4/7`, and exited 1. With the fix, 0 of 10 did.
- **Cause.** Late reads still fill the link during the challenges. A challenge times out at the instant of its round's deadline. If the round got that failure first, it took the holder for down, and not for late.
- **Fix.** Both orders count as unfinished work, so the client asks again for a record with fewer than 5 answers. A result has `unfinished_count`, and a verdict that depends on those holders, as with `--min-copies 7`, is `unknown`.
- **Limit.** The count of an `ok` record remains a lower bound: in those runs up to 29% showed 5/7 or 6/7. At 5 Mbit/s all showed 7/7.
- **Tests.** `TestTimeoutOfAChallengeIsUnfinishedWork`, `TestCheckDoesNotCountTimeoutsAsMissingCopies`, `TestVerdictThatDependsOnUnfinishedChallengesIsUnknown`.
- **Cost.** Those checks took 123 to 145 s against 133 to 138 s at 1.5 Mbit/s, and 242 to 311 s against 176 to 270 s at 1 Mbit/s.

## Members that do not vote

- **Found by** a model that did not write the code. While a group caught up, `/v1/check` reported 0 provers for a saved record, without an error.
- **Cause.** A member that is catching up, or has no lease, refuses a challenge without looking at its store. That counted as a missing copy.
- **Fix.** It counts in `unfinished_count`. With fewer than 5 answers the result is "not checked", and names that cause.
- **Cost.** A record that such members really lack is `unknown` instead of `low` until they vote.
- **Test.** `TestCheckDoesNotCountNonVotersAsMissingCopies`.
