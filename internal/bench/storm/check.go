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

// checkHeads requires that the server at url alone lists the head of each of labs. It runs after
// every phase, because a later push would upload a lost commit again and hide the loss.
func (s *storm) checkHeads(ctx context.Context, url string, labs []*lab) error {
	if s.SharedBranch != "" {
		return checkClone(ctx, s.environment.NewClient("check-shared"), url, labs, "", "--lazy")
	}
	result, err := s.environment.RunBKV(ctx, "--json", "ls-remote", url)
	if err != nil {
		return err
	}
	refs, err := bench.DecodeJSONLines[bench.Report](result.Stdout)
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

// checkData clones every branch from each server alone, and compares every commit and value.
func (s *storm) checkData(ctx context.Context) error {
	groupSize := 1
	if s.SharedBranch != "" {
		groupSize = len(s.labs)
	}
	err := bench.RunParallel(ctx, len(s.labs)/groupSize*len(s.urls), s.getConcurrency(), func(ctx context.Context, index int) error {
		labs := s.labs[index/len(s.urls)*groupSize:][:groupSize]
		return checkClone(ctx, s.environment.NewClient(fmt.Sprint("check-", index)), s.urls[index%len(s.urls)], labs, s.Prefix)
	})
	if err != nil {
		return err
	}
	var commitCount, valueCount int
	for _, lab := range s.labs {
		commitCount += len(lab.commits)
		valueCount += len(lab.digests)
	}
	s.environment.Printf("check: %d commits and %d values are on each of %d servers, 0 lost\n", commitCount, valueCount, len(s.urls))
	return nil
}

// checkClone makes a temporary clone of the branch that labs share, and requires all their commits.
// Unless keyPrefix is empty, the keys under it must be exactly those of labs.
func checkClone(ctx context.Context, client *bench.Client, url string, labs []*lab, keyPrefix string, cloneFlags ...string) (err error) {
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
