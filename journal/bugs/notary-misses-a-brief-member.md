# A notary missed a member that joined and left between two checkpoints

- **Found by** the scenario `mixed` on 1 ring at f9a6f465, which failed P5: 420 of 7,856 deletions with a reachable notary were unverified, against a limit of 1%. None was contradicted.
- **Cause.** A newcomer was a member for 1.5 s, and others pruned for it meanwhile. A notary read its table only every 2.5 s, so no network log had a member of those groups. With the default `hour` that interval is 2.5 minutes.
- **Fix.** At each new view, a notary records the members that can be in a group although their last entry rules that out. The next checkpoint dates those entries, as it does all others. The format and the verifiers are unchanged.
- **Cost.** 0.9 ms per view with 40,000 members, on a busy Xeon. A member that flaps gets at most one more state and takeover per checkpoint. A join can get an entry for its start that a single reading would have skipped.
- **Rejected.** Recording every change would let a flapping member fill the log. A shorter interval only narrows the gap, and costs a signature each time.
- **Still unverified** is a deletion for a member whose record never reaches a notary before its departure replaces it.
- **Tests.** `TestDeletionsForABriefMemberAreVerified`, `TestEachArrivalIsRecordedOnceBetweenCheckpoints`.
