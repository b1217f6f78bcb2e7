package storm

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/packetfault"
	"github.com/cuvela/bkv/internal/bench/packetlink"
)

// program is one of the compared ways to push: a build of bkv, git or the floor.
type program interface {
	// createClients prepares one client for each pusher.
	createClients(ctx context.Context) error
	// runRound generates the round's data, and times its pushes.
	runRound(ctx context.Context, round int) error
	// finishRun does the checks and deletions that must follow the last timed phase.
	finishRun(ctx context.Context) error
}

// storm is the state that the programs of one run share.
type storm struct {
	Options
	corpus        bench.Corpus
	environment   *bench.Environment
	servers       []server           // empty with Options.URLs or a packet link
	hosts         []*packetlink.Host // empty without a packet link
	hasNewRemotes bool
	firewall      *packetfault.Firewall // nil without Options.PacketFaults
	// getServerCPUTime returns the cumulative CPU time of servers.
	getServerCPUTime func() time.Duration
	phaseCount       int
	samples          []Sample
	results          *json.Encoder
}

// Run runs a storm. It returns an error if a push fails or if saved data is missing.
func Run(ctx context.Context, environment *bench.Environment, options Options) error {
	options.applyDefaults()
	if err := cmp.Or(options.validateRanges(), options.Mix.Validate(), options.validateCombinations(), options.ValidateMachines(options.URLs, options.Seed)); err != nil {
		return err
	}
	options.Seed = cmp.Or(options.Seed, uint64(rand.Uint32()))
	options.Prefix = cmp.Or(options.Prefix, fmt.Sprintf("lab/%x-%d-", options.Seed, options.MachineIndex))
	s := &storm{Options: options, environment: environment, results: json.NewEncoder(io.Discard)}
	if s.CorpusDirectory != "" {
		corpus, err := bench.ReadCorpus(s.CorpusDirectory, s.SetPattern)
		if err != nil {
			return err
		}
		s.corpus = corpus
	}
	if s.ResultsPath != "" {
		file, err := os.Create(s.ResultsPath)
		if err != nil {
			return err
		}
		defer file.Close()
		s.results = json.NewEncoder(file)
	}
	environment.Printf("storm: %d pushers over %s, each with %d commits of %d values of mean size %d; seed %d\n",
		s.PusherCount, s.describeServers(), s.CommitCount, s.ValueCount, s.ValueSize, s.Seed)
	if s.PacketFaults != "" {
		firewall, err := packetfault.NewFirewall()
		if err != nil {
			return err
		}
		defer firewall.Close()
		s.firewall = firewall
	}
	if err := s.startServers(ctx); err != nil {
		return err
	}
	getHealthyURL := func() string { return s.URLs[(s.FaultyServer+1)%len(s.URLs)] }
	if err := s.RunTogether(ctx, environment, getHealthyURL, s.Seed, func() error { return s.runPrograms(ctx) }); err != nil {
		return err
	}
	line, err := formatSummary(s.samples)
	environment.Printf("%s\n", line)
	return err
}

// listPrograms returns the programs in the order of the first round.
func (s *storm) listPrograms() []program {
	var programs []program
	if s.Git {
		programs = append(programs, &git{storm: s})
	}
	if s.BaselinePath != "" {
		programs = append(programs, &build{
			storm: s, path: s.BaselinePath, urls: s.BaselineURLs,
			phase: phaseBaseline, controlPhase: phaseBaselineControl,
		})
	}
	programs = append(programs, &build{
		storm: s, path: s.environment.BKVPath, urls: s.URLs,
		phase: phasePush, controlPhase: phaseControl,
	})
	if !s.SkipFloor { // It is last, so that its first logins do not compete with those of all agents.
		programs = append(programs, &floor{storm: s})
	}
	return programs
}

func (s *storm) runPrograms(ctx context.Context) error {
	programs := s.listPrograms()
	for _, program := range programs {
		if err := program.createClients(ctx); err != nil {
			return err
		}
	}
	for round := s.getFirstRound(); round <= s.RoundCount; round++ {
		for _, program := range programs {
			if err := program.runRound(ctx, round); err != nil {
				return fmt.Errorf("round %d: %w", round, err)
			}
		}
		// The order alternates, so that no program always runs first.
		slices.Reverse(programs)
	}
	for _, program := range programs {
		if err := program.finishRun(ctx); err != nil {
			return err
		}
	}
	return nil
}

// getLabName returns the name of a pusher, which is its key prefix and, by default, its branch.
func (s *storm) getLabName(index int) string { return s.Prefix + strconv.Itoa(index) }

// runForEachPusher does untimed work for each pusher concurrently, and returns the first error.
func (s *storm) runForEachPusher(ctx context.Context, run func(ctx context.Context, index int) error) error {
	return bench.RunParallel(ctx, s.PusherCount, bench.GetConcurrency(), run)
}
