package main

import (
	"time"

	"github.com/spf13/pflag"

	"github.com/fenwick-commons/fenwick/internal/lab/bench"
)

func addBenchDepositFlags(flags *pflag.FlagSet) benchmarkBuilder {
	deposit := bench.Deposit{FileSize: 1000, LargeFileSize: 400 << 20}
	flags.IntVar(&deposit.NodeCount, "nodes", 12, "nodes")
	flags.IntVar(&deposit.FileCount, "files", 200_000, "small files")
	flags.IntVar(&deposit.FilesPerDirectory, "directory-files", 1000, "small files in each directory")
	flags.Var(&deposit.FileSize, "size", "size of each small file")
	flags.Var(&deposit.LargeFileSize, "large-size", "size of the one large file")
	flags.Float64Var(&deposit.ChangedFraction, "changed", 0.01, "fraction of the small files that changes before each later import")
	flags.StringSliceVar(&deposit.Steps, "steps", bench.DepositSteps, "what to time after the first import")
	return func() bench.Benchmark { return deposit }
}

func addBenchPausedDepositFlags(flags *pflag.FlagSet) benchmarkBuilder {
	deposit := bench.PausedDeposit{LargeFileSize: 1e9}
	flags.IntVar(&deposit.NodeCount, "nodes", 30, "nodes")
	flags.IntVar(&deposit.PausedCount, "paused", 3, "nodes that are paused at any time")
	flags.DurationVar(&deposit.MinPause, "min-pause", 20*time.Second, "shortest pause")
	flags.DurationVar(&deposit.MaxPause, "max-pause", 90*time.Second, "longest pause")
	flags.IntVar(&deposit.FileCount, "files", 20_000, "small files, of 1 to 8 KiB")
	flags.Var(&deposit.LargeFileSize, "large-size", "size of the large file")
	flags.StringSliceVar(&deposit.Workloads, "workloads", bench.PausedDepositWorkloads, "import of the large file, import of the small files, or put of the small files")
	return func() bench.Benchmark { return deposit }
}
