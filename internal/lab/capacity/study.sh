#!/usr/bin/env bash
# Runs the simulations of 2,000 nodes behind docs/capacity.md, and writes one file per run.
# usage: study.sh FENWICK_BINARY OUTPUT_DIRECTORY [PROCESS_COUNT]
set -euo pipefail
mkdir -p "$2"
printf '%s\n' \
  --disk=ssd "--bytes-per-seek="{324kB,1.3MB} --paused=0.05 "--rings="{1,16} --repair-delay-bytes=0B \
  "--paused=0.05 --spare-bytes="{200GB,"300GB --uplink=25","200GB --uplink=25"} "--paused=0.05 --uplink=25" \
  "--link="{100,50,20,300}" --churn="{0.05,0.02,0.01}" --returning="{0.9,0} |
  xargs -P "${3:-4}" -I ARGUMENTS sh -c '"$0" sim --nodes 2000 ARGUMENTS > "$1/run ARGUMENTS" 2> /dev/null' "$1" "$2"
