package aging

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/sshtest"
)

// MeasureOptions configure Measure.
type MeasureOptions struct {
	// Aged is the output directory of Generate.
	Aged    string
	Latency time.Duration
	// TagCount is the number of saved tags of "push --tags".
	TagCount int
}

// workload runs commands until one fails, and keeps that error.
type workload struct {
	environment *bench.Environment
	replyBytes  atomic.Int64
	err         error
}

// run returns the standard output of an untimed command.
func (w *workload) run(ctx context.Context, client *bench.Client, args ...string) string {
	var result bench.Result
	if w.err == nil {
		result, w.err = client.Run(ctx, args...)
	}
	return string(result.Stdout)
}

// measure prints the cost of command. The bytes are those that both servers send, with the overhead of SSH and SFTP.
func (w *workload) measure(label string, command *exec.Cmd) string {
	if w.err != nil {
		return ""
	}
	w.replyBytes.Store(0)
	result, peakBytes := bench.RunWithPeakMemory(command)
	w.environment.Printf("%-40s seconds=%.2f received_kb=%d memory_mib=%d\n", label, result.GetDuration().Seconds(), w.replyBytes.Load()/1000, peakBytes>>20)
	w.err = result.Err()
	return string(result.Stdout)
}

func (w *workload) expectEqual(subject, actual, expected string) {
	if w.err == nil && actual != expected {
		w.err = fmt.Errorf("%s is %.200q, expected %.200q", subject, actual, expected)
	}
}

// pullOwnCommits gives lab the new commits of its branch with their tree nodes, as if it had made them.
func (w *workload) pullOwnCommits(ctx context.Context, lab *bench.Client, branch string) {
	previous := w.run(ctx, lab, "rev-parse", branch)
	if w.run(ctx, lab, "pull"); w.run(ctx, lab, "rev-parse", branch) == previous || w.err != nil {
		return
	}
	commits, err := lab.List(ctx, "log", "-n", "40", branch)
	if index := slices.IndexFunc(commits, func(commit bench.Report) bool { return commit.Commit+"\n" == previous }); index >= 0 {
		commits = commits[:index]
	}
	w.err = errors.Join(err, bench.RunParallel(ctx, len(commits), 8, func(ctx context.Context, index int) (err error) {
		if parents := commits[index].Parents; len(parents) == 1 {
			_, err = lab.Run(ctx, "diff", "--name-status", parents[0], commits[index].Commit)
		}
		return err
	}))
}

// Measure times the daily commands of labs and analysts over SFTP, on a copy of an aged pair, on two consecutive days. A clone with
// the whole history, which cannot use the ancestry index since it has only one URL, must compute the same merges.
func Measure(ctx context.Context, environment *bench.Environment, options MeasureOptions) error {
	description, err := CopyPair(ctx, environment, options.Aged)
	if err != nil {
		return err
	}
	w, roots := &workload{environment: environment}, []string{GetServerRoot(environment.Root, 0), GetServerRoot(environment.Root, 1)}
	pair, err := environment.StartSSHPair(bench.SSHPairOptions{Roots: roots, Proxy: sshtest.ProxyConfig{RoundTripTime: options.Latency, Bandwidth: 12_500_000, ReplyBytes: &w.replyBytes}})
	if err != nil {
		return err
	}
	environment.Variables = append(environment.Variables, "BKV_NO_DETACH=1")
	environment.Printf("aged pair: %d pushes, %d labs\n", description.PushCount, description.BranchCount)
	cloneLazily := func(name string, urls []string, branch string) *bench.Client {
		client := environment.NewClient(name)
		if w.err == nil {
			_, w.err = client.Clone(ctx, urls, "--lazy", "--branch", branch)
		}
		return client
	}
	maintainer, reference, analyst := cloneLazily("maintainer", roots, MainBranch), environment.NewClient("reference"), environment.NewClient("analyst")
	// The first lab has pulled daily, and the second never.
	labs := []*bench.Client{cloneLazily("lab-0", pair.RootURLs, GetBranch(0)), cloneLazily("lab-1", pair.RootURLs, GetBranch(1))}
	reader, newLab := cloneLazily("reader", pair.RootURLs, MainBranch), cloneLazily("new-lab", pair.RootURLs, MainBranch)
	w.run(ctx, maintainer, "maintain")
	if _, err := reference.Clone(ctx, roots[:1], "--lazy"); err != nil {
		return errors.Join(w.err, err)
	}

	w.run(ctx, newLab, "switch", "--create", "lab/new")
	w.err = errors.Join(w.err, newLab.Commit(ctx, "Add a reading", bench.Record{Key: "lab/new/1", Value: "1"}))
	w.measure("G1 first sync of a new lab", newLab.NewCommand(ctx, "sync"))
	lines := w.measure("G1 log -n 10", reader.NewCommand(ctx, "--json", "log", "-n", "10"))
	w.measure("G2 clone of a new analyst", analyst.NewCloneCommand(ctx, pair.RootURLs, "--lazy"))
	w.run(ctx, analyst, "switch", "--create", "analyst/new")
	mergeArgs := []string{"merge", "origin/" + MainBranch}
	for lab := range min(LabsPerAnalyst, description.BranchCount) {
		mergeArgs = append(mergeArgs, "origin/"+GetBranch(lab))
	}
	// repeatMerge merges in a branch of reference what client has merged.
	repeatMerge := func(client *bench.Client, args ...string) {
		w.measure("   the same with the whole history", reference.NewCommand(ctx, args...))
		w.expectEqual("the merge of "+client.Directory, w.run(ctx, client, "rev-parse", "HEAD"), w.run(ctx, reference, "rev-parse", "HEAD"))
	}
	w.run(ctx, reference, "branch", "analyst/new")
	for day := 1; day <= 2; day++ {
		if day == 2 {
			w.err = errors.Join(w.err, appendPair(ctx, filepath.Join(options.Aged, Stages[0]), environment.Root))
			w.measure("maintain after a day, on local paths", maintainer.NewCommand(ctx, "maintain"))
			w.err = errors.Join(w.err, appendPair(ctx, filepath.Join(options.Aged, Stages[1]), environment.Root))
			w.run(ctx, reference, "fetch")
			w.measure("G2 day 2: fetch", analyst.NewCommand(ctx, "fetch"))
		}
		w.measure(fmt.Sprintf("G2 day %d: merge of %d heads", day, len(mergeArgs)-1), analyst.NewCommand(ctx, mergeArgs...))
		w.run(ctx, reference, "switch", "analyst/new")
		repeatMerge(analyst, mergeArgs...)
		w.measure(fmt.Sprintf("G2 day %d: push", day), analyst.NewCommand(ctx, "push"))
		for index, lab := range labs {
			if day == 1 {
				w.run(ctx, reference, "branch", "copy/"+GetBranch(index), "origin/"+GetBranch(index))
			}
			w.run(ctx, reference, "switch", "copy/"+GetBranch(index))
			w.run(ctx, reference, "merge", "origin/"+GetBranch(index))
			w.pullOwnCommits(ctx, lab, "origin/"+GetBranch(index))
			w.measure(fmt.Sprintf("G1 day %d: pull of main by %s", day, GetBranch(index)), lab.NewCommand(ctx, "pull", "origin", MainBranch))
			repeatMerge(lab, "merge", "origin/"+MainBranch)
		}
		if day == 1 {
			w.expectEqual("log -n 10", lines, w.run(ctx, reference, "--json", "log", "-n", "10", "origin/"+MainBranch))
			for _, lab := range []int{0, 1, min(LabsPerAnalyst, description.BranchCount) - 1} {
				keyCount := strings.Count(w.run(ctx, reference, "ls", "--at", "analyst/new", GetBranch(lab)+"/"), "\n")
				w.expectEqual("the key count of "+GetBranch(lab), fmt.Sprint(keyCount), fmt.Sprint(description.KeyCounts[lab]))
			}
		}
	}
	w.measure("G1 sync after the pulls", labs[0].NewCommand(ctx, "sync"))
	w.run(ctx, maintainer, "maintain")
	w.measure("G4 maintain with nothing to do", reader.NewCommand(ctx, "maintain"))
	tagger := cloneLazily("tagger", roots, GetBranch(1))
	w.err = errors.Join(w.err, createTags(ctx, tagger.Directory, options.TagCount))
	w.run(ctx, tagger, "push", "--tags")
	w.run(ctx, tagger, "remote", "set-url", "origin", pair.RootURLs[0], pair.RootURLs[1])
	w.run(ctx, tagger, "push", "--tags")
	w.measure(fmt.Sprintf("G4 push --tags with %d saved", options.TagCount), tagger.NewCommand(ctx, "push", "--tags"))
	if w.err == nil {
		environment.Printf("check: each merge and the log equal those of the whole history\n")
	}
	return w.err
}

// createTags spreads count tags over the history of HEAD in the clone in directory.
func createTags(ctx context.Context, directory string, count int) error {
	repository, err := bkv.Open(directory, bkv.Options{})
	if err != nil {
		return err
	}
	defer repository.Close()
	for count > 0 {
		for commit, err := range repository.Log(ctx, "HEAD") {
			if count--; err == nil && count >= 0 {
				_, err = repository.CreateTag(ctx, fmt.Sprintf("run-%05d", count), commit.Hash.String())
			}
			if err != nil || count <= 0 {
				return err
			}
		}
	}
	return nil
}
