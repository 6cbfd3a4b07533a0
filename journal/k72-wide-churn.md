# K72: churn on 1,000 nodes, and on few cores (open)

Found by the benchmarks of 1c66dc2: none of 3 runs of `bench churn` on 1,000 nodes was valid, and `stale-founder` on 2 or 3 cores missed P6 and P7.

The likely cause is [K28](k28-expired-requests.md), which is only partly fixed. These runs have not been repeated since. `TestOverloadOfABusyProcessorEndsInTime` is the expected-to-fail test of the shared cause.
