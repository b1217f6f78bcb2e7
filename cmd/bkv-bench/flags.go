package main

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/aging"
	"github.com/cuvela/bkv/internal/bench/compression"
	"github.com/cuvela/bkv/internal/bench/healing"
	"github.com/cuvela/bkv/internal/bench/local"
	"github.com/cuvela/bkv/internal/bench/merging"
	"github.com/cuvela/bkv/internal/bench/reading"
)

func addAgeFlags(options *aging.Options, flags *pflag.FlagSet) {
	flags.StringVar(&options.Output, "output", "", "directory to create for the pair; it is kept")
	flags.IntVar(&options.PushCount, "pushes", 1_000_000, "number of pushes, rounded up to whole days")
	flags.IntVar(&options.BranchCount, "branches", 600, "number of labs, each with a branch")
	flags.IntVar(&options.FullDayCount, "full-days", 3, "last days on which every push adds 35 keys; before those, one push of each lab a day does")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the values and of the order of pushes")
}

func addDailyFlags(options *aging.MeasureOptions, flags *pflag.FlagSet) {
	flags.StringVar(&options.Aged, "aged", "", "output directory of \"bkv-bench age\"; it stays unchanged")
	flags.DurationVar(&options.Latency, "latency", 40*time.Millisecond, "round-trip time")
	flags.IntVar(&options.TagCount, "tags", 10_000, "number of saved tags")
}

func addCodecFlags(options *compression.Options, flags *pflag.FlagSet) {
	flags.StringVar(&options.CorpusDirectory, "corpus", "", "directory that holds files as SET/COMMIT/KEY")
	flags.StringVar(&options.SetPattern, "sets", "*", "glob pattern of the sets to measure")
	flags.DurationVar(&options.CPUTime, "cpu-time", time.Second, "CPU time of each speed measurement")
	_ = cobra.MarkFlagRequired(flags, "corpus") // This fails only for an undefined flag.
}

func addHealFlags(options *healing.Options, flags *pflag.FlagSet) {
	flags.StringSliceVar(&options.Cases, "cases", healing.DefaultCases, "the cases to run, in order")
	flags.IntVar(&options.Megabytes, "megabytes", 2000, "size of the store; the run needs twice that space")
	flags.IntVar(&options.LostMegabytes, "lost-megabytes", 90, "what the backup lacks")
	flags.IntVar(&options.MissedPushes, "missed-pushes", 13_800, "number of small pushes during the outage")
	flags.IntVar(&options.BranchCount, "branches", 300, "number of branches of the store")
	flags.IntVar(&options.LabCount, "labs", 8, "number of labs that push during each case")
	flags.DurationVar(&options.Link.RoundTripTime, "latency", 40*time.Millisecond, "round-trip time")
	flags.Int64Var(&options.Link.Bandwidth, "bandwidth", 12_500_000, "bytes per second for each connection and direction")
	flags.DurationVar(&options.Window, "window", 0, "time a fill or a copy for at most this long (default: to its end)")
	flags.DurationVar(&options.Baseline, "baseline", 30*time.Second, "how long the labs push before the first case")
	flags.DurationVar(&options.MaxPause, "max-pause", 2*time.Second, "upper bound of the random pause before each push of a lab")
}

func addLocalFlags(options *local.Options, flags *pflag.FlagSet) {
	flags.IntVar(&options.KeyCount, "keys", 1_000_000, "number of small values; 0 skips that part")
	flags.IntVar(&options.ValueSize, "value-size", 100, "bytes in each small value")
	flags.IntVar(&options.CommitCount, "commits", 50_000, "one-key commits that are imported on top of the small values")
	flags.IntVar(&options.RepeatCount, "repeats", 200, "runs of each one-key command")
	flags.IntVar(&options.TableCount, "tables", 50_000, "number of CSV values of about 37 KB; 0 skips that part")
	flags.Int64Var(&options.LargeValueSize, "large-value", 0, "bytes in the one large value; 0 skips that part")
	flags.StringVar(&options.InputDirectory, "input-directory", "", "parent directory of the generated input files (default: the run's directory)")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the data (default: random)")
}

func addMergeFlags(options *merging.Options, flags *pflag.FlagSet) {
	flags.IntVar(&options.KeyCount, "keys", 1_000_000, "number of base keys")
	flags.IntVar(&options.ValueSize, "value-size", 100, "bytes in each value")
	flags.IntVar(&options.CommitCount, "commits", 50_000, "one-key commits on each of two branches")
	flags.IntVar(&options.RepeatCount, "repeats", 3, "timed runs; all but the last use a copy of the repository")
	flags.StringVar(&options.GitPath, "git", "", "path of git 2.38 or later, to measure it too")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the keys (default: random)")
}

func addPullFlags(options *reading.PullOptions, flags *pflag.FlagSet) {
	flags.StringVar(&options.Aged, "aged", "", "output directory of \"bkv-bench age\", on the file system of --directory; it stays unchanged")
	flags.DurationVar(&options.CountingLatency, "counting-latency", 100*time.Millisecond, "round-trip time of the link without faults on which round trips are counted")
	flags.IntVar(&options.RepeatCount, "repeats", 5, "timed lazy clones before maintenance, and as many after it")
	flags.BoolVar(&options.ClonesAll, "clone-all", false, "also make a full clone of every branch")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the data and the faults (0: random)")
	options.Link = bench.GetStandardLink()
	options.Link.AddFlags(flags)
}
