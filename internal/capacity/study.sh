#!/usr/bin/env bash
# Runs the simulations of 1,000 nodes behind docs/capacity.md, and writes one file per run.
# usage: study.sh FENWICK_BINARY OUTPUT_DIRECTORY [PROCESS_COUNT]
set -euo pipefail
mkdir -p "$2"
printf '%s\n' \
  "--rings="{1,8,16,32}" --repair-delay-bytes="{0B,250GB} \
  "--rings="{1,32}" --repair-delay-bytes="{0B,250GB}" --bytes-per-seek=324kB" \
  --departure-timeout=2m --disk=ssd \
  "--link="{20,50,100,300}" --churn="{0.01,0.02,0.05}" --returning="{0,0.9} |
  xargs -P "${3:-4}" -I ARGUMENTS sh -c '"$0" sim --nodes 1000 --duration 240h ARGUMENTS > "$1/run ARGUMENTS" 2> /dev/null' "$1" "$2"
