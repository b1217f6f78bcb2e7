package main

import (
	"regexp"
	"strings"
)

// A pass runs the tests in one configuration. Its patterns match a package's directory, relative to the module's
// root, or the name of a top-level test. A nil pattern has no effect.
type pass struct {
	name                            string
	isRace                          bool
	environment                     []string
	excludedPackages, excludedTests *regexp.Regexp
}

var allPasses = []pass{
	{name: "default"},
	{
		// The excluded packages and tests are slow under the race detector, and their code is sequential, or other
		// tests cover its concurrency.
		name:             "race",
		isRace:           true,
		environment:      []string{"GORACE=atexit_sleep_ms=0"}, // the default delays the exit of every shard by 1 s
		excludedPackages: matchTrees("bkv-bench merge model rules sim"),
		excludedTests:    regexp.MustCompile(`TestFileCountStaysSmall|TestPowerLossAtEveryOperation|TestCorruptionOfAnyLocalFile|UnsavedHeadAboveOneSlice|Match(es)?Model`),
	},
}

var (
	// Each of unshardedPackages runs in one process, because its tests are parallel and mostly wait for timers, or
	// because its TestMain builds programs.
	unshardedPackages = matchTrees("agent bkv-bench testrunner")
	// slowTests start first, so that none of them runs alone at the end. The order affects only the duration.
	slowTests = regexp.MustCompile(`ManyPushes|ScrubCouldNotList|LargePushOfAStale|OmitsValuesThatAnAncestor|AtEveryOperation|BeforeEachRequest|Schedules|ChecksCatch`)
)

// matchTrees matches the space-separated directories of internal/ or cmd/, and their subdirectories.
func matchTrees(directories string) *regexp.Regexp {
	return regexp.MustCompile(`^(internal|cmd)/(` + strings.ReplaceAll(directories, " ", "|") + `)(/|$)`)
}

func (p pass) includesPackage(directory string) bool {
	return p.excludedPackages == nil || !p.excludedPackages.MatchString(directory)
}

func (p pass) includesTest(name string) bool {
	return p.excludedTests == nil || !p.excludedTests.MatchString(name)
}
