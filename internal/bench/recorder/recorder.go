package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

type recorder struct {
	Options
	environment *bench.Environment
	writer      *history.Writer
	corpus      bench.Corpus
	urls        []string
	// secondSiteURLs are the addresses that half of the clients use in a run with partitions.
	secondSiteURLs []string
	allServers     []int
	servers        []server // empty with external servers
	clients        []*client
	agents         []*agent
	// services are the clients that run a watcher during the load, instead of random commands.
	services  []*client
	copier    *client
	startTime time.Time
	// runID distinguishes the names of this run from those of earlier runs with the same Name.
	runID     string
	nameCount atomic.Int64
	// evictedCount and freedRemoteBytes show that collections were effective.
	evictedCount, freedRemoteBytes atomic.Int64
	// hasFaults is false while every command is expected to succeed. It changes only between phases.
	hasFaults bool
	// isUpgraded is set once an upgrade has succeeded.
	isUpgraded atomic.Bool
	// diskLossCount and healCount select the kind and the server of the next loss.
	diskLossCount, healCount int
	unhealedLosses           []*history.Operation

	mutex        sync.Mutex
	knownCommits map[string]bool
	merges       []history.Commit
}

// Run records a history. With its own servers it also checks the record, and returns an error if a
// promise was violated.
func Run(ctx context.Context, environment *bench.Environment, options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	options.Seed = cmp.Or(options.Seed, uint64(rand.Uint32()))
	options.OutputPath = cmp.Or(options.OutputPath, environment.GetPath("history.jsonl"))
	if len(options.Phases) == 0 {
		options.Phases = options.getDefaultPhases()
	}
	var err error
	if options.OldBKVPath != "" {
		if options.OldBKVPath, err = filepath.Abs(options.OldBKVPath); err != nil {
			return err
		}
	}
	if options.RepositoryDirectory, err = filepath.Abs(cmp.Or(options.RepositoryDirectory, environment.Root)); err != nil {
		return err
	}
	r := &recorder{Options: options, environment: environment, urls: options.URLs, knownCommits: map[string]bool{}, startTime: time.Now()}
	if r.CorpusDirectory != "" {
		if r.corpus, err = bench.ReadCorpus(r.CorpusDirectory, "*"); err != nil {
			return err
		}
	}
	r.runID = fmt.Sprintf("%s-%06x", r.Name, rand.Uint32N(1<<24))
	if r.writer, err = history.OpenWriter(r.OutputPath); err != nil {
		return err
	}
	environment.Printf("history: %d clients, phases %v; seed %d\n", r.ClientCount, r.Phases, r.Seed)
	err = errors.Join(r.runPhases(ctx), r.writer.Close())
	if len(r.URLs) > 0 || ctx.Err() != nil {
		return err
	}
	for server := range r.urls {
		deltaCount, pathCount := countDeltasAndPaths(r.getServerRoot(server))
		environment.Printf("server %d holds %d deltas, and %d commits that reuse stored values\n", server, deltaCount, pathCount)
	}
	if r.hasFeature(featureCollection) {
		environment.Printf("gc evicted %d objects, and remote gc freed %d bytes\n", r.evictedCount.Load(), r.freedRemoteBytes.Load())
	}
	operations, readErr := history.ReadFiles(r.OutputPath)
	if readErr != nil {
		return errors.Join(err, readErr)
	}
	return errors.Join(err, history.Report(environment.Output, operations, history.Options{}))
}

// generateName returns a name that no other call in any run returns.
func (r *recorder) generateName() string { return fmt.Sprintf("%s-%d", r.runID, r.nameCount.Add(1)) }

func (r *recorder) runPhases(ctx context.Context) error {
	r.environment.Variables = append(r.environment.Variables, "BKV_LOCK_TIMEOUT="+r.LockTimeout.String())
	if len(r.urls) == 0 {
		if err := r.startRemote(ctx); err != nil {
			return err
		}
	}
	for index := range r.urls {
		r.allServers = append(r.allServers, index)
	}
	phases := map[string]func(context.Context) error{
		phaseLoad: r.runLoad, phaseHeal: r.runHeal, phaseDrain: r.runDrain, phaseAudit: r.runAudit,
	}
	for _, phase := range r.Phases {
		if err := phases[phase](ctx); err != nil {
			return fmt.Errorf("%s phase: %w", phase, err)
		}
	}
	return ctx.Err()
}

// runLoad runs random commands on every client, under faults, for Duration.
func (r *recorder) runLoad(ctx context.Context) error {
	// External servers may already be failing.
	r.hasFaults = len(r.URLs) > 0
	defer func() { r.hasFaults = false }()
	if err := errors.Join(r.openClients(ctx), r.enableNetworkFaults(ctx, true)); err != nil {
		return err
	}
	r.hasFaults = true
	deadline := time.Now().Add(r.Duration)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return r.injectServerFaults(groupContext, deadline) })
	if r.Upgrade {
		group.Go(func() error { return r.upgradeUnderLoad(groupContext, deadline) })
	}
	for _, agent := range r.agents {
		group.Go(func() error { return agent.injectFaults(groupContext, deadline) })
	}
	if r.hasFeature(featureCopy) {
		group.Go(func() error { return r.copyUnderLoad(groupContext, deadline) })
	}
	for _, client := range r.clients {
		group.Go(func() error {
			if slices.Contains(r.services, client) {
				return client.runService(groupContext, deadline)
			}
			client.receivesSignals = true
			defer func() { client.receivesSignals = false }()
			for time.Now().Before(deadline) && groupContext.Err() == nil {
				if r.isUpgraded.Load() && client.random.IntN(3) == 0 { // until then the fence refuses its commands
					client.BKVPath = r.environment.BKVPath
				}
				if err := client.runRandomAction(groupContext); err != nil {
					return fmt.Errorf("client %s: %w", client.name, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if r.Upgrade {
		if !r.isUpgraded.Load() {
			return errors.New("no upgrade succeeded during the load, as each needs every server in service; raise --duration")
		}
		for _, client := range r.clients {
			client.BKVPath = r.environment.BKVPath
		}
	}
	// Stalled requests land before the restart that removes the faults.
	if len(r.servers) > 0 && r.Link.StallRate > 0 {
		if err := bench.Sleep(ctx, r.Link.Stall); err != nil {
			return err
		}
	}
	return errors.Join(r.environment.WaitForMaintenance(ctx), r.enableNetworkFaults(ctx, false))
}

func (r *recorder) enableNetworkFaults(ctx context.Context, isEnabled bool) error {
	for _, server := range r.servers {
		server.enableFaults(isEnabled)
		if err := server.Restart(ctx); err != nil {
			return err
		}
	}
	return nil
}

// runDrain requires that every client can save its remaining commits, and that its repository verifies.
func (r *recorder) runDrain(ctx context.Context) error {
	if err := r.openClients(ctx); err != nil {
		return err
	}
	err := bench.RunParallel(ctx, len(r.clients), len(r.clients), func(ctx context.Context, index int) error {
		if err := r.clients[index].syncBranches(ctx, new(bench.ExitOK)); err != nil {
			return err
		}
		if c := r.clients[index]; r.hasFeature(featureCollection) {
			// A remote of one server, which no sync uses, remembers a loss until its next fetch.
			for server := 0; server < len(c.urls) && !c.evictsValues(); server++ {
				if _, err := c.fetch(ctx, []int{server}, sharedBranch); err != nil {
					return err
				}
			}
			if c.collectGarbage(ctx, false); index == 0 {
				c.collectGarbage(ctx, true)
			}
		}
		r.clients[index].verify(ctx, nil)
		return nil
	})
	if err == nil && r.hasFeature(featureDates) {
		err = bench.RunParallel(ctx, len(r.clients), len(r.clients), func(ctx context.Context, index int) error {
			return r.clients[index].resolveDates(ctx, int(r.Duration.Seconds()))
		})
	}
	for _, service := range r.services {
		err = errors.Join(err, service.auditService(ctx))
	}
	if r.copier != nil {
		err = errors.Join(err, r.copier.auditCopy(ctx))
	}
	if r.Upgrade {
		err = errors.Join(err, r.clients[0].runLocal(ctx, "remote", "upgrade", "--delete-old-files"))
	}
	if err != nil || !r.DiskLoss {
		return err
	}
	// This restores the second copy of a push that was in progress when a disk was lost.
	return r.runMaintenance(ctx)
}

// openClients creates the clients' repositories, or reopens those of an earlier run.
func (r *recorder) openClients(ctx context.Context) error {
	if r.clients != nil {
		return nil
	}
	r.clients = make([]*client, r.ClientCount)
	for index := range r.clients {
		r.clients[index] = r.newClient(r.RepositoryDirectory, fmt.Sprint(r.Name, index))
		r.clients[index].isLazy = index%4 == 3
		if r.secondSiteURLs != nil && (index+index/4)%2 == 1 {
			r.clients[index].urls = r.secondSiteURLs
		}
		if r.OldBKVPath != "" && !r.Upgrade && (index+index/4)%2 == 0 { // half of the full clones, and half of the lazy ones
			r.clients[index].BKVPath = r.OldBKVPath
		}
	}
	if r.hasFeature(featureServices) {
		r.services = r.clients[r.ClientCount-serviceCount:]
	}
	if !r.clients[0].isSetUp() {
		if err := r.createSharedBranch(ctx); err != nil {
			return err
		}
	}
	err := bench.RunParallel(ctx, len(r.clients), len(r.clients), func(ctx context.Context, index int) error {
		return r.clients[index].open(ctx)
	})
	if err == nil && r.Agents {
		r.startAgents(ctx)
	}
	return err
}

// createSharedBranch saves the root commit, unless another machine already has.
func (r *recorder) createSharedBranch(ctx context.Context) error {
	c, err := r.initClient(ctx, sharedBranch)
	if err == nil {
		err = c.commitRules(ctx)
	}
	if err != nil {
		return err
	}
	return bench.WaitUntil(ctx, setupTimeout, func() error {
		push, err := c.runOnBranch(ctx, &history.Operation{Kind: history.KindPush, Servers: r.allServers, ExpectedExitCode: anyExitCode}, "push", "origin")
		if err == nil && push.ExitCode != bench.ExitOK && push.ExitCode != bench.ExitRefused {
			return fmt.Errorf("push of the root commit: exit code %d: %s", push.ExitCode, push.Diagnostics)
		}
		return err
	})
}

// initClient creates a temporary repository with one root commit on branch.
func (r *recorder) initClient(ctx context.Context, branch string) (*client, error) {
	c := r.newClient(r.environment.Root, r.generateName())
	if err := c.initWithRemote(ctx); err != nil {
		return nil, err
	}
	if branch != sharedBranch {
		if err := c.runLocal(ctx, "switch", "-c", branch); err != nil {
			return nil, err
		}
	}
	c.branch = branch
	return c, c.commitKeys(ctx, c.name)
}
