# The status showed `revoked` without the hand-over alarm

- **Found by** a tester, a model that did not write the code, on real processes at 9f7c061.
- **Symptom.** A script polled the status, and stopped a node as soon as it was revoked and had no alarm, as documented. Over 300 saved records were then on no member.
- **Cause.** Membership published the state, and another task raised the alarm a moment later.
- **Fix.** Until that task has started, the status derives the alarm from the state.
- **Test.** `TestFirstRevokedStatusHasTheHandOverAlarm` in the simulator.
- **Cost.** None.
