# K78: missed throughput targets (open)

Found by the benchmarks of 1c66dc2: 15,000 uploads/s are not reached on 32 rings, 1.1 TB extrapolates to 26 to 47 minutes, and read p99 is 1.7 s at 20 Mbit/s.

They need speed work, and none was done. The README lists them as known issues, and no test measures speed. The fix of K12 makes a join wave of cached records 3.5 times as slow: see `docs/benchmarks.md`.
