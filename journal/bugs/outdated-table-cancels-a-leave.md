# A restart with an updated network file canceled a leave

- **Found by** a tester, a model that did not write the code, on real processes at 9f7c061.
- **Symptom.** While a leaver was stopped, a newcomer joined and another member was revoked. In 4 of 7 runs the leaver, started with the new `network.json`, counted 6 active members and joined again. There were 7.
  A second tester got the same from a pause of 4 s, during which one node joined and another began to leave.
- **Cause.** It trusted its table once it had a lease. The file supplied the revocation, and the lease preceded the newcomer's record.
- **Fix.** Before it cancels, a leaver exchanges tables with its whole panel, of which at least one must answer, and counts again. It cannot depart meanwhile.
- **Test.** `TestOutdatedTableCancelsNoLeave` in the simulator.
- **Cost.** A necessary cancellation comes 5 s later if a member of the panel is silent.
