# Open: `revoke` counts joiners that cannot become active

- **Found by** a tester, a model that did not write the code, at 36f1e66.
- **How it showed.** One ring had 7 founders, and 3 joiners with too little capacity for their certificates. `revoke` of 3 running founders succeeded, 4 members stayed active, and a write got 503.
- **Cause.** `checkRemainingMembers` counts every joiner. The member table shows neither that a joiner is blocked nor that a target still runs.
- **Rejected.** Counting only active members: after a large loss, joiners become active only once the lost members are revoked. A fix needs the status of the joiners or the targets, and none was attempted.
- **Workaround.** Revoke a running member only once its replacement is active.
- **Test.** `TestKnownBugRevokeCountsBlockedJoiners` in `test/cluster` is expected to fail.
