#!/usr/bin/env bash
# Measures Fenwick and Garage alternately on this machine, on loopback, with records of 4 KiB.
#
# usage: scripts/compare-garage.sh OUTPUT_DIRECTORY
#
# Settings, from the environment:
#   RUN_COUNT              runs of each system (3). Each takes Garage about 13 minutes, 610 s of it a fixed delay.
#   GARAGE                 path of a Garage 2.2.0 executable (installed from conda-forge with micromamba)
#   GARAGE_ARGUMENTS       further flags for ./scripts/compare-garage, such as "--records 2000 --skip-deletion"
#   THROUGHPUT_ARGUMENTS   further flags for `fenwick bench upload` and `fenwick bench read`
#   PRUNE_ARGUMENTS        further flags for `fenwick bench prune`
set -euo pipefail

mkdir -p "${1:?usage: $0 OUTPUT_DIRECTORY}"
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."
read -ra garage_arguments <<<"${GARAGE_ARGUMENTS:-}"
read -ra throughput_arguments <<<"${THROUGHPUT_ARGUMENTS:-}"
read -ra prune_arguments <<<"${PRUNE_ARGUMENTS:-}"

if [[ -z ${GARAGE:-} ]]; then
	GARAGE=$output_directory/environment/bin/garage
	[[ -x $GARAGE ]] || micromamba create --yes --quiet --prefix "$output_directory/environment" --channel conda-forge garage=2.2.0
fi
go build -o "$output_directory/" ./cmd/fenwick ./scripts/compare-garage

cd "$output_directory"
rm -f fenwick-[0-9]*.txt garage-[0-9]*.txt
for run_index in $(seq "${RUN_COUNT:-3}"); do
	{
		for name in upload read; do
			./fenwick bench "$name" --dir . --size 4KiB --interface http --no-scenarios "${throughput_arguments[@]}"
		done
		./fenwick bench prune --dir . "${prune_arguments[@]}"
	} >"fenwick-$run_index.txt"
	./compare-garage --garage "$GARAGE" --dir . "${garage_arguments[@]}" >"garage-$run_index.txt"
done

# Prints the lowest, median and highest value of figure $2 in the reports of system $1, or nothing if they lack it.
summarize_figure() {
	awk -v name="$2" '$1 == name { print $2 }' "$1"-[0-9]*.txt | sort -g |
		awk '{ values[NR] = $1 } END { if (NR) print values[1], (values[int((NR + 1) / 2)] + values[int(NR / 2) + 1]) / 2, values[NR] }'
}

# Prints one comparison. The worst ratio is Fenwick's lowest value over Garage's highest.
compare_figure() {
	echo "$1 $(summarize_figure fenwick "$2") $(summarize_figure garage "$1")" | awk 'NF == 7 {
		printf "%s: fenwick %.0f (%.0f to %.0f), garage %.0f (%.0f to %.0f), ratio %.1f, worst ratio %.1f\n", $1, $3, $2, $4, $6, $5, $7, $3 / $6, $2 / $7
	}'
}

compare_figure uploads_per_second upload_4kib_http_per_second
compare_figure reads_per_second read_4kib_http_per_second
compare_figure deletions_per_second deletions_per_second
compare_figure deletions_per_cpu_second deletions_per_cpu_second
summarize_figure garage deletion_delay_seconds | awk '{ printf "garage waited %.0f s before its first deletion, which its rates exclude\n", $2 }'
