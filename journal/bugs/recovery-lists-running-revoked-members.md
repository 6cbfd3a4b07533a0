# A recovery listed running revoked members as silent

- **Found by** a tester, a model that did not write the code. 7 revoked members were handing over. `network recover` printed them as silent, and the documented `revoke --accept-loss` of that list gave 404 for their records.
- **Cause.** A gateway probes no revoked key, and the plan took every member without a report for silent.
- **Fix.** A member that the gateway knows as revoked and not handed over is named apart, on standard error. It still keeps missing keys at 503, and still counts towards `--assume-stopped`.
- **Not built.** Probing them: a revocation has no addresses, so a missing answer would show nothing.
- **Test.** `TestRevokedMemberThatWasNotAskedIsNotSilent`, with a mutation.
