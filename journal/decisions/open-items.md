# How the unlisted defects of aa26e3ce ended

A model that did not write the code found 39 defects that only the journal or a caveat admitted, and 13 contradictions between the documents.
Another such model compared each with the code, the tests and the documents after 702b80dc. It checked that each named test exists, and read those of the wrong answers. It reran no benchmark.

**Known** means a row in [known-issues.md](../../docs/known-issues.md). **Refuted** means that no promise is broken, because the trigger is outside the [fault model](../../docs/protocol.md#fault-model) or the stated conditions; the behaviour itself remains.
**Unsettled** parts are neither fixed nor shown by a test.

## Defects

| # | Item | End | Evidence |
| --- | --- | --- | --- |
| 1 | Seed 8100693 keeps `possible_loss` | Known | `TestKnownBugNewcomerDisplacesTheThirdCheckpoint` |
| 2 | Uploads fail beside 2 silent members and a third that catches up | Fixed; the rest refuted | `TestWriteOutlastsTheCatchUpOfItsFifthMember`. A third without a lease, or one that needs over 25 s, still gives 503. No promise has such a write succeed, and P7 forbids its receipt. |
| 3 | Failed reads under churn on 200 emulated machines | **Unsettled** at that size | A [run with 30 MB a node](full-size-speed.md#churn-on-200-emulated-machines), in place of 100, failed no read. The rows of too few cores are known. |
| 4 | Deferred repair leaves 1 or 2 live copies | Refuted | The other copies are on stopped disks, and P2 needs 5 of 7 up. The report of 0 copies was [probably a miscount](../bugs/k68-no-live-copy.md): `TestNewRecordCountsFromItsAcknowledgement`. `TestDeferralEnds` bounds a deferral. |
| 5 | The model collapses on slow links | Refuted | P6 assumes links that can move the data. The README's limits have the rates. |
| 6 | Any 5 keys forge a receipt | Fixed; the rest known | `TestCountersignaturesDecideWhetherAReceiptIsNotarized`, `TestKnownBugDepartedNotaryForgesAReceipt` |
| 7 | A registrar can take a group over | Refuted | All promises assume honest admission, and a new network has no registrar. A revoked one admits nobody: `TestStolenRegistrarAdmitsNoFurtherMember`. |
| 8 | Nothing reports that all notaries are gone | Fixed | `TestNetworkWithoutANotaryIsNotHealthy`, `TestLeavingNotaryHandsItsLogsOver` |
| 9 | Surplus outlasts 30 minutes | Known, by a benchmark; the rest refuted | `bench return` has a row. P4 forbids a deletion beside 2 stalled members, and a long absence is bound by the link. |
| 10 | A network short of CPU misses P6 and P7 | Known, by a benchmark | The row of `bench churn`. **Unsettled:** the [restart of over 90 s](../bugs/k72-wide-churn.md) has no explanation. |
| 11 | 404 for an evicted disk behind 14 members | Fixed | `TestEvictedHolderCountsAtAnyDistance`, `TestRestoredGroupLearnsOfDistantHolders`. P3 has lost the exception. |
| 12 | A revoked member's records are lost | Refuted | Its disk counts as a copy until it has handed over, or its loss is accepted: `TestRecordOfARevokedSideIsUnavailableUntilTheHandOver`, `TestStolenKeysNeverCountAsHandedOver`. An operator who wipes it earlier destroys the copies. |
| 13 | 404 after `--accept-loss` for members that are only cut off | Refuted | The authority's declaration is false, and P3 ends there. The alarm advises it only a departure timeout after an eviction. |
| 14 | `turnover.toml` violates P7 | Known, by that scenario | The row of late evictions, and `TestKnownBugStoppedPanelMembersDelayAnEviction` |
| 15 | A lost member is never evicted above 200 members | Known | `TestKnownBugLostMemberOutlastsItsGrantors`, with 9 members. **Unsettled:** no script has over 200. |
| 16 | Rule 3 needs 64 answers at once | Fixed; the rest known | `TestEarlierAnswerCountsOnlyWithoutALoss`, `TestPowerLossNeedsNoDistantMember`, `TestKnownBugCrashedGroupWaitsForAPausedMember` |
| 17 | One undecided cell stops retirement | Fixed | `TestUncoveredRangeOnlyDelaysRetirement`. Without a registrar the authority must sign, which `snapshot_overdue` reports. |
| 18 | 503 after 5 neighbours lose their checkpoints | Known | `TestKnownBugLostCheckpointsAfterAnOldEviction`; its row now says 5. |
| 19 | A stale side keeps leases | Refuted as a wrong answer | It votes nothing absent: `TestStaleSideSupportsNobody`, `TestJoinerGivesAStaleSideNoAbsentQuorum`, `TestCountedWitnessesLeaveNoHiddenGrant`. |
| 20 | 404 for a distant holder with many keys | Fixed | `TestCompleteGroupLearnsOfDistantHolders`, `TestHolderWithoutRoomWithholdsVotes` |
| 21 | One site holds 3 copies | Refuted | P2 allows 2 down, and only the authority knows the sites. `TestFoundersAtOneHostNeedADomain`, `TestTooFewDomainsGiveWarnings` |
| 22 | Outsiders keep peers from connecting | Known | It had no row. `TestKnownBugFloodOfHandshakesKeepsPeersOut` is new. |
| 23 | 4 colluders stop a member's uploads; a modified node exceeds its allowance | Refuted; known | The fault model lists the first. `TestModifiedNodeExceedsItsAllowanceAtMostTenfold`, `TestKnownBugRepairSpreadsAModifiedNodesRecords` |
| 24 | Dishonest members cause catch-ups and delay a leave | Refuted | The fault model lets a member stall, and the times of P6 and P7 assume that none does. `TestOneMemberCannotBreakThePeriodicCheck`, `TestThreeMembersCannotForgeAnEviction` |
| 25 | Deletions escape the audit, or honest nodes fail it | Fixed; the rest known | `TestStrictVerificationRefusesWhatHasNoVerdict`, `TestRetiredEvictionIsNoLostLeave`, `TestKnownBugRestoredBackupFailsTheAudit`, `TestKnownBugCrashBeforeAHeadIsHeldLeavesGroupsUnverified` |
| 26 | A checkpoint is adopted after a failed exchange | Fixed | `TestCheckpointAfterAFailedExchangeIsDropped` |
| 27 | Clients report "saved" without evidence | Fixed; the rest refuted | `TestImportSendsTheUnsavedBlocksOfItsParent`, `TestDepositPageIsGreenOnlyForWhatItHasChecked`, `TestDocumentedRcloneCommandLeavesNoOtherBytes`. A client that distrusts its gateway gets a receipt. |
| 28 | A copy is freed without proofs | Fixed; the rest refuted | `sync_ends` is the default: `TestTruncationOfTheLastAcknowledgedCopyIsALoss`. No check sees a file that is [lost after it](unavoidable-results.md). |
| 29 | 404 after a false snapshot | Refuted | It needs a lying authority or registrar, which could take the group over anyway. Never reproduced. |
| 30 | A revoked key votes or stores data | Fixed; the rest refuted | `TestRevocationExcludesEveryPositionOfAKey`, `TestStolenKeyStoresNoRecord`. A plain revocation must allow the hand-over: `TestRevokedKeyStoresOnlyItsAllowance`. |
| 31 | A node whose contacts have all gone finds no network | Refuted | It has no address to dial, and is cut off. `TestOrphanHasNoChainOfContacts` bounds the simulator's exemption. |
| 32 | Four unexplained stalls | Two refuted; two **unsettled** | A [lapse of all leases](safety-rule-check.md#the-timeout-of-evicted_founder_skips_joinpy) reproduces the first, and the second was the [repair delay](churn-calls.md#90-returning). The 18 unconverged nodes of 600, and two runs that did not start, were never diagnosed. |
| 33 | Read p99 passes 1 s | Known, by benchmarks | The rows of `bench peak` and `bench return`, and that of 1,000 nodes |
| 34 | Reads fail under congestion; a paused relay fails writes for 7 s | Known; refuted | The row of `bench churn`. `TestSchedulingDelayRefusesNoRead` ends one cause. A node behind a paused relay is cut off: `TestIdleCircuitThroughPausedRelayIsReplaced`. |
| 35 | A ring falls under 7; quotas after a power loss; an IPv6-only joiner | One fixed; three **unsettled** | `TestStepBackBesideSilentMembersKeepsARingFull`. A revocation can still [race with a step back](../bugs/step-back-races-with-departures.md), a power loss forgets a part of a quota or allowance, and such a joiner joins with an alarm. None breaks P1 to P7. |
| 36 | The simulator excuses alarms anywhere | Fixed; the rest known | `TestAlarmIsExcusedOnlyByFaultyHoldersOfItsCell`. The excused alarms are the rows of `possible_loss`, and the ceiling for aged seeds is still 4.5%. |
| 37 | Little checks the rules of large networks | Narrowed; **unsettled** | CI runs 36 seeds with 210 founders, and `TestRollingUpgradeUnderLoad` raises the feature level. macOS, arm64 and a repair after a wide loss have no test. |
| 38 | No seed campaign after the last fixes | Fixed for f9a6f465 | [The final check](final-check.md#counts) has 30,060 seeds, 4,000 of them on 32 rings. Each release needs its own. |
| 39 | The checker excuses much | Narrowed; **unsettled** | `TestUnavailableUnwrittenKeyNeedsFaultyHolders`, and 9087810e has been [reviewed](changed-tests.md). P2's 10 s and the simulator's floor of 2 minutes remain, and a random interception that misses its pruner is only logged. |

## Contradictions

The five marked with an asterisk were still there at 702b80dc.

| # | Contradiction | Correction |
| --- | --- | --- |
| 1 | P3 covered every restored disk | P3 names the known issues as its violations, and both cases have rows. |
| 2\* | P3 forbade every 404 for a saved record, and then allowed some | P3 says that the checker allows none, and that only a record without a copy may get one. |
| 3\* | P2 did not mention 429 and 451 | A 429 breaks P2. A denylist is the choice of a gateway's operator. |
| 4\* | A write needs 5 holders, or up to 7 | The README and `http-api.md` both name the revoked holders. |
| 5\* | Two bounds on a store's overhead | `storage.md` calls its bound the worst case, and P6's the stricter one of the checker's loads. |
| 6\* | What may exceed `capacity` | `operating.md` also names a node that starts above it. |
| 7 | 5 provers counted as safe | The page is green only if every block is `saved`: `TestDepositPageIsGreenOnlyForWhatItHasChecked`. |
| 8 | Every open bug was said to have a test | The README says "test or benchmark", and each row without a test says why. |
| 9 | 1,000 nodes fit one machine, or overload it | The changelog no longer says the second. |
| 10 | The authority only admits | `architecture.md` also names revocations, upgrades and recoveries. |
| 11 | The backup table omitted two entries | It has `registrar-1/` and `uploads-1`. |
| 12 | `/v1/members` listed all departed members | `openapi.yaml` says "until they are retired". |
| 13 | SIGHUP | `cli.md` excepts `node`, as `cmd/fenwick/node.go` does. |
