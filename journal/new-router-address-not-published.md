# Open: new router addresses are sometimes not published

- **Found by** `TestNetworkBehindForwardedPortsRecoversFromRestart`, in CI at 1871783 and adf3a22, on 25 and 32 cores. It passed at 36f1e66 on 6.
- **Symptom.** 6 of 7 routers change their addresses 216 ms after the start. No node logs a new address in 2 minutes, and uploads fail.
- **Cause.** Unknown. It may be a regression. A comparison of 4 commits was stopped after 50 s, before any run had ended.
- **Test.** That test reports this timeout as an expected failure, and then does not reach its check of [K20](k20-forwarded-ports-restart.md).
