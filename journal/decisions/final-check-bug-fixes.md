# The final check of the bug fixes

23a98cf3 has the daemon's last change, and every row here ran on that commit. Only the devnet's start [changed later](../bugs/devnet-upgrade-on-a-full-disk.md).
Everything shared one 32-core VM, at a load average of 100 to 190. [The costs](costs-of-the-bug-fixes.md) are from another VM.

| Check | Result |
| --- | --- |
| 32 scenarios on 1 ring | **31 pass.** `upgrade` found that bug of the devnet, and passes with its fix. |
| The 30 without an upgrade on 32 rings | 30 pass. |
| The soak: 45,651 acknowledged writes, 319,351 reads, 378,109 deletions | P1 to P7 held. 1 write failed although at most 2 of its group were down. |
| `turnover.toml`: 175 processes, of which 45 are destroyed, and 83,875 deletions | P1 to P7 held without a revocation. **27,718 deletions are unverified,** which the checker excuses by a fault of the pruner or the notaries. |
| [Seeds](seed-campaigns.md#the-campaign-at-23a98cf3): fresh; aged; on 32 rings; wide | **19,997** of 20,000; **499** of 500; 300 of 300; 48 of 48. The 4 failures are lasting `possible_loss` alarms. They needed 387, 18, 8 and 0 revocations. |
| The README's test command on 2 cores | Passed in 32 minutes. The simulator took 1,362 of its 1,800 s. |
| 193 reproduction scripts | 192 pass. `power_loss_one_missing.py` is `TestKnownBugRestartWithOneMemberMissing`. |

7 of those scripts predate the token that writes now need, and ran as copies that send it. `history_check.py` ran its self-test there, and its histories below.
An earlier pass at 870c601a, on overloaded cores, found the [slower recovery](../bugs/slow-recovery-on-scarce-cores.md). Its two scripts passed here, on cores of their own.

Not run: a network at full size, and `bench return`.

## Leads that nobody followed

- With hung disks, a relayed prune log took 35 s to fail, and `HEAD /ipfs` 33 s.
- A notary countersigns with a lease, but without a current member table.
- A start fsyncs every file but the segments: 1,000 further files at 100 operations a second take 12 s instead of 1.7.
- `TestDamagedFailedUploadRaisesNoAlarm` fails with 3 of 8 further seeds, also without the saved counter.
- Many joiners and returners on 32 rings and 4 cores took 55 s to converge, against a deadline of 15.

## The independent check

Real processes on 4 cores, by a model that wrote none of the code. Each run was made once, and none was repeated. No saved record was lost, and no read was answered wrongly.

### Promises

Each column has 3 histories of `history_check.py` (12 founders, 60 to 80 s of faults) and 1 run of `promise_fuzzer.py`. The faults were kills, stops, pauses, partitions, power losses, hung fsyncs, emptied, restored and destroyed disks, new addresses, joins and leaves.
Cells give the checks of the histories + those of the fuzzer. Seeds: 74101, 74301, 74401, 74201 (1 ring); 74132, 74332, 74432, 74232 (32 rings).

| Promise | 1 ring | 32 rings | Violated |
| --- | --- | --- | --- |
| P1 | 32,429 + 2,180 | 31,717 + 2,399 | 0 |
| P2, saved records | 20,010 + 878 | 18,602 + 1,406 | 0 |
| P2, unwritten keys | 667 + 576 | 614 + 576 | 0 |
| P3 | 57,202 + 37,567 | 55,020 + 49,706 | 0 |
| P4 | 128,078 + 16,764 | 116,469 + 12,630 | 0 |
| P5 | 10,040 + 10,924 | 7,511 + 12,014 | 0 |
| P6 | 134 + 2,205 | 125 + 2,419 | 0 |
| P7, first vote | 14 + 4 | 13 + 4 | 0 |
| P7, eviction | 22 + 0 | 40 + 0 | 0 |

### Operation and late fixes

| Check | Result |
| --- | --- |
| Upgrade from aa26e3ce under load, backup, restore, recovery | 4 rings: 43 of 43 checks passed. 32 rings: 43 of 43 checks passed |
| Directories of the four releases | 87 of 87 (without `--kill`) |
| Commands of the released docs | 69 of 69 |
| `fenwick demo` from the release archive, and from a `file://` clone with `go install` | Both pass (12.0 s, 9.4 s). The second prints the version `(devel)`. |
| 2927c7bc: 18 kills during 24 concurrent uploads, 6 with a frozen disk and 6 with paused peers | None of 3,798 acknowledged uploads, and no other stored one, was uncounted. Removing `uploads-1` trips the check. No power loss was tried. |
| c639f4f5: 5 ways to hide a chain, and 2 honest histories | Both verifiers refuse 4, and accept the honest ones. In the fifth, the kept copies are removed and the member leaves again: both exit 0 but count 121 lost deletions (of 125), and `--strict` fails. No re-signed log was tried. |

### Every failure

4 of the 6 histories exited 1. None of these verdicts is one of P1 to P7.

| Failure | Seeds | Cause |
| --- | --- | --- |
| `recovered_at_deadline` and `recovered_at_final`, all 30 nodes | 74301, 74332 | The harness: its 400 MB images raise `small_filesystem`. At the end all nodes voted and were synchronized, with no other problem. |
| 10 confirmations and 12 checks did not report a saved record as saved | 74301, 74332 | The 10 printed cases were during the restarts after a power loss of most nodes. None failed with the 10 s that P2 allows after a fault. |
| 1 more such confirmation | 74132 | The record had 5 copies, and the gateway was cut off from one. |
| 2 of 14 receipts were not notarized, so `receipt verify` refused them | 74432 | Both had the documented `notary_error`. In one, no notary answered, apparently because the gateway was being cut off. In the other, all 3 saw "another close group" for one record; that was not isolated. |
| `prune-log verify` exited 1, which the checker excuses | 74101, 74132, 74401, 74432 | The reported node's disk was emptied or restored (known issue). The audits of the 4 runs without that passed. |
| `fetch --all` exited 1, which the script excuses | Directories of 42cce5c | A leaver without a manifest, as CHANGELOG.md says. |
