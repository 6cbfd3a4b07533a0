#!/usr/bin/env bash
# Builds and runs a campaign of many seeds. See docs/testing.md.
set -euo pipefail

# build_binary writes the simulator's test binary, with SHA-512(public key, message) in place of Ed25519.
build_binary() {
  local binary
  binary=$(cd "$(dirname "$1")" && pwd)/$(basename "$1")
  build_directory=$(mktemp -d)
  trap 'rm -r "$build_directory"' EXIT
  cd "$(dirname "$0")/../../.."
  sed -e 's|"crypto/rand"|&; "crypto/sha512"|' \
    -e 's|Signature(ed25519.Sign(k.key, message))|sha512.Sum512(append(k.key[32:64:64], message...))|' \
    -e 's|ed25519.Verify(k\[:\], message, signature\[:\])|signature == sha512.Sum512(append(k[:], message...))|' \
    internal/core/identity/key.go >"$build_directory/key.go"
  echo "{\"Replace\": {\"$PWD/internal/core/identity/key.go\": \"$build_directory/key.go\"}}" >"$build_directory/overlay.json"
  CGO_ENABLED=0 go test -c -overlay "$build_directory/overlay.json" -o "$binary" ./internal/testing/sim
}

# print_summary reads the output of the test processes. It prints failures at once, and fails unless seed_count seeds have passed.
print_summary() {
  awk -v seed_count="$1" '
    /check .* failed|^(panic|fatal)/ { print; fflush() }
    $2 == "seed" && $4 == "check" { failed_count++; failed_seeds = failed_seeds " " substr($3, 1, length($3) - 1) }
    $1 ~ /^sim_test.go/ && $2 ~ /^[0-9]+$/ { value = $2; sub(/^ *[^ ]+ +[0-9]+ /, ""); totals[$0] += value }
    END {
      for (name in totals) printf "%14.0f %s\n", totals[name], name | "sort -k 2"
      close("sort -k 2")
      printf "passed %d of %d seeds; failed seeds:%s\n", totals["seeds"] - failed_count, seed_count, failed_count ? failed_seeds : " none"
      exit totals["seeds"] - failed_count != seed_count
    }'
}

run_seeds() {
  local binary=$1 first=$2 count=$3 worker_count=${WORKERS:-$(nproc)}
  local chunk_size=$((count / (4 * worker_count) + 1))
  chunk_size=$((chunk_size < 100 ? chunk_size : 100))
  for ((offset = 0; offset < count; offset += chunk_size)); do
    echo "-sim.first $((first + offset)) -sim.count $((count - offset < chunk_size ? count - offset : chunk_size))"
  done | GOMAXPROCS=1 GODEBUG=gcshrinkstackoff=1 xargs -L 1 -P "$worker_count" \
    nice -n 19 "$(realpath "$binary")" -test.run TestSeeds -test.v -sim.failures "$chunk_size" "${@:4}" 2>&1 | tee "${LOG:-/dev/null}" | print_summary "$count"
}

if [ "${1:-}" = build ] && [ $# -eq 2 ]; then
  build_binary "$2"
elif [ "${1:-}" = run ] && [ $# -ge 4 ]; then
  run_seeds "${@:2}"
else
  echo "usage: $0 build BINARY | [WORKERS=N] [LOG=FILE] $0 run BINARY FIRST COUNT [TEST_FLAG...]" >&2
  exit 2
fi
