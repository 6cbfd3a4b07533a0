package main

import (
	"time"

	"github.com/spf13/pflag"

	"github.com/fenwick-commons/fenwick/internal/lab/bench"
)

func addFullSizeFlags(flags *pflag.FlagSet, setup *bench.FullSize, baselineDuration time.Duration) {
	setup.NodeBytes, setup.ReadBackBytes = 1e9, 4e9
	flags.IntVar(&setup.NodeCount, "nodes", 20, "machines to emulate, unless --gateway is given")
	flags.Var(&setup.NodeBytes, "node-size", "record bytes on each node")
	flags.IntVar(&setup.RecordCount, "records", 0, "full-size records to upload first (default: as many as give --node-size)")
	flags.DurationVar(&setup.Hour, "hour", time.Hour, "the emulated network's time scale")
	flags.StringArrayVar(&setup.NetworkFlags, "network-flag", nil, "further `flag` of the emulated network's \"devnet create\" (repeatable)")
	flags.Func("rings", "`count` of the emulated network's rings (default: that of \"devnet create\")", func(count string) error {
		return flags.Set("network-flag", "--rings="+count)
	})
	addRateFlags(flags, &setup.Rates, bench.Rates{})
	flags.DurationVar(&setup.BaselineDuration, "baseline", baselineDuration, "how long to measure the load by itself")
	addHardwareFlags(flags, setup)
	addDeploymentFlags(flags, &setup.Deployment)
	flags.Uint64Var(&setup.PreloadSeed, "preloaded", 0, "`seed` with which \"bench preload\" has uploaded the --records already")
	flags.Var(&setup.ReadBackBytes, "read-back", "most bytes to read back at the end, from a random sample of the records")
}

func addHardwareFlags(flags *pflag.FlagSet, setup *bench.FullSize) {
	flags.Float64Var(&setup.SeeksPerSecond, "disk-iops", 150, "each disk's seeks per second")
	flags.Float64Var(&setup.DiskMegabytes, "disk-mb", 150, "each disk's bandwidth in MB/s")
	flags.Float64Var(&setup.LinkMegabits, "link-mbit", 100, "each link in Mbit/s")
	flags.Float64Var(&setup.UplinkMegabits, "uplink-mbit", 0, "each emulated uplink in Mbit/s (default: --link-mbit)")
	flags.DurationVar(&setup.RoundTrip, "round-trip", 80*time.Millisecond, "round-trip time between emulated machines")
	flags.Float64Var(&setup.LossPercent, "loss", 0.1, "packet loss between emulated machines in percent, each way")
}

// emulatedChurnDefaults replace the defaults of "bench churn" with --emulated. The benchmark derives the values that are 0 from the others.
var emulatedChurnDefaults = map[string]string{
	"nodes": "200", "hour": "1m", "duration": "24m", "returning": "0.9", "full": "0.02", "idle": "0", "records": "0", "read-rate": "0", "upload-rate": "0",
}

func addBenchChurnFlags(flags *pflag.FlagSet) benchmarkBuilder {
	churn, machines := bench.Churn{}, bench.FullSize{NodeBytes: 100e6}
	addFaultFlags(flags, &churn, bench.Churn{Rates: standardRates, Duration: 10 * time.Minute, IdleDuration: 30 * time.Second})
	isEmulated := flags.Bool("emulated", false, "use full-size records on emulated home machines, and time each return; "+
		"implies --nodes 200 --hour 1m --duration 24m --returning 0.9 --full 0.02, and enables the 7 flags below")
	flags.Var(&machines.NodeBytes, "node-size", "record bytes on each node")
	addHardwareFlags(flags, &machines)
	return func() bench.Benchmark {
		if *isEmulated {
			churn.Machines = &machines
			for name, value := range emulatedChurnDefaults {
				if !flags.Changed(name) {
					_ = flags.Set(name, value) // Each value is valid.
				}
			}
		}
		return churn
	}
}

func addBenchReturnFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var benchmark bench.Return
	addFullSizeFlags(flags, &benchmark.FullSize, 10*time.Second)
	flags.IntVar(&benchmark.MissedPercent, "missed-percent", 1, "records uploaded during the absence, in percent of those before it")
	flags.BoolVar(&benchmark.IsImpaired, "impaired", false, "pause one neighbour, and give another a fifth of the disk speed")
	return func() bench.Benchmark { return benchmark }
}

func addBenchHomeFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var home bench.Home
	addFullSizeFlags(flags, &home.FullSize, 10*time.Second)
	flags.IntVar(&home.NewcomerCount, "newcomers", 1, "emulated machines that join at once")
	flags.StringSliceVar(&home.Newcomers, "newcomer", nil, "with --gateway, the `URLs` of the gateways of the nodes that you will start when asked to")
	return func() bench.Benchmark { return home }
}

func addBenchRequestsFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var requests bench.Requests
	addFullSizeFlags(flags, &requests.FullSize, time.Minute)
	return func() bench.Benchmark { return requests }
}

func addBenchPreloadFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var preload bench.Preload
	flags.StringSliceVar(&preload.Gateways, "gateway", nil, "`URLs` of the entry nodes")
	flags.IntVar(&preload.RecordCount, "records", 0, "full-size records of all parts together")
	flags.IntVar(&preload.PartIndex, "part", 0, "index of the part to upload, from 0")
	flags.IntVar(&preload.PartCount, "parts", 1, "number of parts, which all need the same --seed")
	return func() bench.Benchmark { return preload }
}
