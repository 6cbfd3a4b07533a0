# K169: `verify` accused a paused member

- **Found by** `lost_deletion_log.py`, at 216cdb68.
- **Cause.** The directory did not record whom the fetch had failed to reach, so an outdated copy looked like a shortened log. The proposed `--accept-losses` line would have excused a real removal.
- **Fix.** `fetch --all` lists those members in `.unfetched`. Both verifiers then say "was not fetched", also of a notary. The verdict is the same, so a member gains nothing by staying silent.
- **Tests.** `TestFetchAllListsTheMembersThatItDidNotFetch`, and the cases "not fetched" of `TestVerifyNotarizedLog`.
