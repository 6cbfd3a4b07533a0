# Speed at full size

## Questions for 100 machines

One machine cannot give 1,000 nodes a fifth of a core each, or separate run queues, disks and links. The set-up is that of the [baseline](full-size-baseline.md).

1. Where does the time go at 91e15c3b, after the fixes of wrong answers? For whom do the late nodes wait, and which functions and calls use the processors?
2. After the changes that follow from that: are reads under 1 s, and the times within their targets?
3. What breaks beyond that, when half of the nodes restart or the load is tripled?
4. On one machine with 32 otherwise idle cores: does `bench churn --emulated` with 200 machines still fail reads?
