# What 1,000 nodes under churn spend

## Problem

`bench churn` on 1,000 nodes was void at ad09146: 27.8 of 32 cores, a read p99 of 189 ms, and 60% of the audits failed.
