package storm

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"

	"github.com/cuvela/bkv/internal/bench"
)

// checkAnswers requires that each saved push is on both servers, and each partial push on the server
// that did not fail. It runs after every phase, because a later push would upload a lost commit again
// and hide the loss.
func (b *build) checkAnswers(ctx context.Context, samples []Sample) error {
	return bench.RunParallel(ctx, len(b.urls), len(b.urls), func(ctx context.Context, serverIndex int) error {
		var saved []*lab
		for index, sample := range samples {
			isPartial := sample.ExitCode == bench.ExitPartial && !sample.IsFalsePartial
			isOnSurvivor := isPartial && b.ServerFault != "" && serverIndex != b.FaultyServer
			if sample.ExitCode == bench.ExitOK || isOnSurvivor {
				saved = append(saved, b.labs[index])
			}
		}
		if len(saved) == 0 {
			return nil
		}
		if b.ServerFault == faultExternal {
			// The operator may not have restored the server yet.
			err := bench.WaitUntil(ctx, completionTimeout, func() error {
				_, err := b.listRefs(ctx, b.urls[serverIndex])
				return err
			})
			if err != nil {
				return err
			}
		}
		return b.checkHeads(ctx, serverIndex, saved)
	})
}

func (b *build) listRefs(ctx context.Context, url string) ([]bench.Report, error) {
	return b.newClient(".").List(ctx, "ls-remote", url)
}

// checkHeads requires that one server alone lists the head of each of labs.
func (b *build) checkHeads(ctx context.Context, serverIndex int, labs []*lab) error {
	url := b.urls[serverIndex]
	if b.SharedBranch != "" {
		return checkClone(ctx, b.newClient(fmt.Sprint("check-", serverIndex)), url, labs, "", "--lazy")
	}
	refs, err := b.listRefs(ctx, url)
	if err != nil {
		return err
	}
	heads := map[string]string{}
	for _, ref := range refs {
		heads[ref.Name] = ref.Commit
	}
	for _, lab := range labs {
		if heads[lab.branch] != lab.head {
			return fmt.Errorf("data loss: %s has %s at %q; expected %s", url, lab.branch, heads[lab.branch], lab.head)
		}
	}
	return nil
}

// finishRun clones every branch from each server alone, and compares every commit and value.
func (b *build) finishRun(ctx context.Context) error {
	groupSize := 1
	if b.SharedBranch != "" {
		groupSize = len(b.labs)
	}
	cloneCount := len(b.labs) / groupSize * len(b.urls)
	err := bench.RunParallel(ctx, cloneCount, getConcurrency(), func(ctx context.Context, index int) error {
		labs := b.labs[index/len(b.urls)*groupSize:][:groupSize]
		return checkClone(ctx, b.newClient(fmt.Sprint("check-", index)), b.urls[index%len(b.urls)], labs, b.Prefix)
	})
	if err != nil {
		return err
	}
	var commitCount, valueCount int
	for _, lab := range b.labs {
		commitCount += len(lab.commits)
		valueCount += len(lab.digests)
	}
	b.environment.Printf("check %s: %d commits and %d values are on each of %d servers, 0 lost\n",
		b.phase, commitCount, valueCount, len(b.urls))
	return nil
}

// checkClone makes a temporary clone of the branch that labs share, and requires all their commits.
// Unless keyPrefix is empty, the keys under it must be exactly those of labs.
func checkClone(
	ctx context.Context, client *bench.Client, url string, labs []*lab, keyPrefix string, cloneFlags ...string,
) (err error) {
	if len(labs) == 0 {
		return nil
	}
	defer func() { err = errors.Join(err, os.RemoveAll(client.Directory)) }()
	if _, err = client.Clone(ctx, []string{url}, append(cloneFlags, "--branch", labs[0].branch)...); err != nil {
		return err
	}
	if err = checkCommits(ctx, client, labs); err == nil && keyPrefix != "" {
		err = checkValues(ctx, client, labs, keyPrefix)
	}
	if err != nil {
		return fmt.Errorf("clone of %s from %s: %w", labs[0].branch, url, err)
	}
	return nil
}

func checkCommits(ctx context.Context, client *bench.Client, labs []*lab) error {
	history, err := client.List(ctx, "log", "origin/"+labs[0].branch)
	if err != nil {
		return err
	}
	isPresent := map[string]bool{}
	for _, commit := range history {
		isPresent[commit.Commit] = true
	}
	for _, lab := range labs {
		for _, commit := range lab.commits {
			if !isPresent[commit] {
				return fmt.Errorf("data loss: saved commit %s of %s is missing", commit, lab.name)
			}
		}
	}
	return nil
}

func checkValues(ctx context.Context, client *bench.Client, labs []*lab, keyPrefix string) error {
	expected := map[string][sha256.Size]byte{}
	for _, lab := range labs {
		maps.Copy(expected, lab.digests)
	}
	err := client.Export(ctx, func(record bench.Record) error {
		if digest, found := expected[record.Key]; !found || digest != sha256.Sum256([]byte(record.Value)) {
			return fmt.Errorf("key %q has a value that was never committed", record.Key)
		}
		delete(expected, record.Key)
		return nil
	}, "--at", "origin/"+labs[0].branch, "--prefix", keyPrefix)
	if err != nil {
		return err
	}
	if len(expected) > 0 {
		return fmt.Errorf("data loss: %d saved values are missing", len(expected))
	}
	_, err = client.Run(ctx, "verify")
	return err
}
