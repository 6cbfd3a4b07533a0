# Revocations that `revoke` had withheld and refused spread with the next newcomer

- **Found by** a tester, a model that did not write the code, on real processes at 6979674.
- **Symptom.** `revoke` failed while its gateway was down, and its repetition was refused for lack of replacements. The first replacement then delivered all 4 revocations: 4 members stayed active, and 0 of 16 uploads were saved.
- **Cause.** After a failed check, the command still wrote the network file, whose revocations every node delivers at its start.
- **Fix.** If the gateway fails, the command writes the file only with `--force`. A refusal says so if the file already has undelivered revocations. In one rerun, 8 members were active and 16 of 16 uploads were saved.
- **Test.** `TestRevokeFailsAfterAFailedImport`.
- **Cost.** Revoking a stolen key while the gateway is down takes `--force`, or a command without a gateway.
