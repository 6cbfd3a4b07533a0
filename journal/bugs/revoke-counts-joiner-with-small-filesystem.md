# `revoke` replaced working members by joiners whose filesystems were too small

- **Found by** a tester, a model that did not write the code, by reading at 3c54913. Real processes confirmed it.
- **Symptom.** 7 founders held 200 MB. 3 joiners had a `capacity` of 1 GB on filesystems of 90 MB. `revoke` of 3 running founders during the copy succeeded.
  30 s later the joiners were full and still joining, and the 4 active members reported `no_quorum`. With filesystems of 600 MB all 3 became active.
- **Cause.** The rule was wrong: it predicted from [a survey](revoke-counts-blocked-joiners.md) that a join would finish. This was the third way in which one did not.
- **Fix.** If a ring would keep fewer than 7 active members, the survey must show that each revoked member of it is unreachable or has a failed disk. No quorum then loses a vote, whatever becomes of the joiners.
  `--force` waives only that, because stolen keys could answer the survey and block every join.
  On real processes the same `revoke` is now refused, and a write succeeds. With 2 killed founders and 2 such joiners, both succeed.
- **Tests.** `TestJoinersReplaceNoWorkingMember`, and `TestRevokeOfAWorkingMemberNeedsActiveReplacements` in `test/cluster`. They replace an expected failure that asked the joiner to report a problem.
- **Cost.** In a ring that small, the revocation of a working member waits for its replacement, or needs the new flag.
- **Rejected.** A comparison of the share with the free space. It is another prediction, and would keep out a filesystem that compresses or grows on demand.
