#!/usr/bin/env bash
# Runs COUNT seeds from FIRST in WORKERS low-priority processes, prints each failure and then the totals.
# The test binary is built with SHA-512(public key, message) in place of Ed25519, which saves a quarter of the time.
# Signatures affect the order of gossip, so replay a failure with that binary, which stays in OUTPUT_DIRECTORY.
set -euo pipefail
if [ $# -lt 4 ]; then
  echo "usage: $0 OUTPUT_DIRECTORY FIRST COUNT WORKERS [TEST_FLAG...]" >&2
  exit 2
fi
mkdir "$1"
output_directory=$(cd "$1" && pwd) first=$2 count=$3 worker_count=$4 chunk_size=100
cd "$(dirname "$0")/../.."

sed -e 's|"crypto/rand"|&; "crypto/sha512"|' \
  -e 's|Signature(ed25519.Sign(k.key, message))|sha512.Sum512(append(k.key[32:64:64], message...))|' \
  -e 's|ed25519.Verify(k\[:\], message, signature\[:\])|signature == sha512.Sum512(append(k[:], message...))|' \
  internal/identity/key.go >"$output_directory/key.go"
echo "{\"Replace\": {\"$PWD/internal/identity/key.go\": \"$output_directory/key.go\"}}" >"$output_directory/overlay.json"
go test -c -overlay "$output_directory/overlay.json" -o "$output_directory/sim.test" ./internal/sim

exit_code=0
for ((offset = 0; offset < count; offset += chunk_size)); do
  echo "-sim.first $((first + offset)) -sim.count $((count - offset < chunk_size ? count - offset : chunk_size))"
done | GOMAXPROCS=1 xargs -L 1 -P "$worker_count" nice -n 19 "$output_directory/sim.test" -test.run TestSeeds -test.v -sim.failures "$chunk_size" "${@:5}" 2>&1 |
  tee "$output_directory/log" | { grep --line-buffered -E 'check .* failed|^(panic|fatal)' || true; } || exit_code=1
awk '$1 ~ /^sim_test.go/ && $2 ~ /^[0-9]+$/ { value = $2; $1 = $2 = ""; totals[$0] += value }
  END { for (name in totals) printf "%12.0f%s\n", totals[name], name }' "$output_directory/log" | sort -k 2
exit $exit_code
