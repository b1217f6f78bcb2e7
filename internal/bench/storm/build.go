package storm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

const completionTimeout = 3 * time.Minute

// build is a program that pushes with one bkv executable, from its own labs to its own remote.
type build struct {
	*storm
	path                string
	urls                []string
	phase, controlPhase string
	labs                []*bench.Lab
	agents              []*bench.Process
}

func (b *build) newClient(name string) *bench.Client {
	client := b.environment.NewClient(b.phase + "/" + name)
	client.BKVPath = b.path
	return client
}

func (b *build) createClients(ctx context.Context) error {
	if err := os.Mkdir(b.environment.GetPath(b.phase), 0o777); err != nil {
		return err
	}
	if b.SharedBranch != "" {
		if err := bench.CreateSharedBranch(ctx, b.newClient("base"), b.urls, b.SharedBranch); err != nil {
			return err
		}
	}
	if b.TableRules != "" {
		if err := b.createTable(ctx, b.newClient("base")); err != nil {
			return err
		}
	}
	b.labs = make([]*bench.Lab, b.PusherCount)
	if err := b.runForEachPusher(ctx, b.createLab); err != nil {
		return err
	}
	if b.Warm {
		b.startAgents(ctx)
	}
	return nil
}

// createLab creates a repository that has contacted the remote once, as a real lab has.
func (b *build) createLab(ctx context.Context, index int) (err error) {
	name := b.getLabName(index)
	lab := bench.NewLab(b.newClient(fmt.Sprint(index)), name, name)
	b.labs[index] = lab
	urls := b.urls
	if b.PacketFaults == "" && index < b.getConnectionFaultCount() {
		if lab.Proxies, urls, err = b.startFaultProxies(urls); err != nil {
			return err
		}
	}
	switch {
	case b.SharedBranch != "":
		lab.Branch = b.SharedBranch
		return b.cloneLab(ctx, lab, urls, []string{"--branch", lab.Branch}, "switch", lab.Branch)
	case b.hasNewRemotes:
		return b.cloneLab(ctx, lab, urls, nil, "switch", "-c", name)
	}
	return lab.InitOwnBranch(ctx, urls)
}

func (b *build) cloneLab(ctx context.Context, lab *bench.Lab, urls, cloneFlags []string, switchArgs ...string) error {
	if b.Lazy {
		cloneFlags = append(cloneFlags, "--lazy")
	}
	if _, err := lab.Clone(ctx, urls, cloneFlags...); err != nil {
		return err
	}
	_, err := lab.Run(ctx, switchArgs...)
	return err
}

// startAgents runs "bkv agent" in each repository until the end of the run, if the build has that command.
func (b *build) startAgents(ctx context.Context) {
	if _, err := b.labs[0].Run(ctx, "agent", "--help"); err != nil {
		b.environment.Printf("%s: %s has no agent command, so each of its pushes logs in\n", b.phase, b.path)
		return
	}
	for _, lab := range b.labs {
		agent := bench.StartProcess(bench.SetOwnSession(lab.NewCommand(ctx, "agent")))
		b.environment.AddCleanup(agent.Stop)
		b.agents = append(b.agents, agent)
	}
}

func (b *build) runRound(ctx context.Context, round int) error {
	if !b.hasFaults() || round == setupRound {
		_, err := b.runPushPhase(ctx, phase{round: round, name: b.phase})
		return err
	}
	control, err := b.runPushPhase(ctx, phase{round: round, name: b.controlPhase})
	if err != nil {
		return err
	}
	medianSeconds := bench.GetPercentile(summarizePhase(control).seconds, 50)
	faults := &faultInjector{build: b, typicalDuration: bench.ConvertSeconds(medianSeconds)}
	_, err = b.runPushPhase(ctx, phase{round: round, name: b.phase, faults: faults})
	return err
}

func (b *build) newPushCommand(ctx context.Context, index int) *exec.Cmd {
	if b.TableRules == rulesExplicit {
		return b.labs[index].NewCommand(ctx, "--json", "sync", "origin", "--rules", b.getRulesPath())
	}
	if b.SharedBranch != "" {
		return b.labs[index].NewCommand(ctx, "--json", "sync", "origin")
	}
	return b.labs[index].NewCommand(ctx, "--json", "push", "origin")
}

// runPushPhase commits in every lab, times the pushes, checks the heads, and then completes the
// pushes that were not saved.
func (b *build) runPushPhase(ctx context.Context, p phase) ([]Sample, error) {
	err := b.runForEachPusher(ctx, func(ctx context.Context, index int) error {
		err := b.labs[index].CommitBatch(ctx, b.getBatch(p.round, p.faults != nil))
		if err != nil || b.TableRules == "" {
			return err
		}
		return commitOwnRow(ctx, b.labs[index])
	})
	if err != nil {
		return nil, err
	}
	p.newCommand = func(index int) *exec.Cmd { return addGateWait(b.newPushCommand(ctx, index)) }
	samples, err := b.timePhase(ctx, p)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(bench.CheckRunning(b.agents...), b.checkAnswers(ctx, samples)); err != nil {
		return nil, err
	}
	return samples, b.completePushes(ctx, samples)
}

// completePushes repeats each push whose sample is not saved. After a server fault, it prints the total duration.
func (b *build) completePushes(ctx context.Context, samples []Sample) error {
	if start := time.Now(); b.ServerFault != "" && samples[0].Phase == b.phase {
		defer func() {
			b.environment.Printf("round %d %s recovery_seconds=%.3f\n", samples[0].Round, b.phase, time.Since(start).Seconds())
		}()
	}
	return b.runForEachPusher(ctx, func(ctx context.Context, index int) error {
		if samples[index].ExitCode == bench.ExitOK {
			return nil
		}
		// After an injected fault, one more push must suffice. A push that already counts as a failure
		// is repeated for longer, so that the run still reaches the check of the data.
		var timeout time.Duration
		if b.ServerFault == faultExternal || samples[index].Error != "" {
			timeout = completionTimeout
		}
		return bench.WaitUntil(ctx, timeout, func() error {
			return bench.StartProcess(b.newPushCommand(ctx, index)).Wait().Err()
		})
	})
}
