# K19: the allocation test of `Decode` failed now and then

- **Found by** a full CI run of 42cce5c, under the race detector: 79,672 bytes for 4,840 of input, against a limit of 77,440.
- **Cause.** The test was wrong. `TotalAlloc` counts the whole process, and the runtime allocates too. Around a fixed allocation, about 1% of 36,000 readings
  were too high on 32 cores, by up to 67,056 bytes. `Decode` itself stays under 9 times its input.
- **Fix.** The test takes the minimum of 3 calls on one processor. `Decode` is deterministic, so an excess of its own is in every call. The inputs and the limit are unchanged.
- **Test.** `TestMeasureAllocatedBytesExcludesSporadicAllocations`.
- **Cost.** None in the product.
