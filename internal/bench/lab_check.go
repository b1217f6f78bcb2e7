package bench

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
)

// CheckLabs clones every branch of labs from each of urls alone, and compares every commit, and every value
// under keyPrefix. Either all labs share one branch, or each has its own. label names the check in the report.
func (e *Environment) CheckLabs(ctx context.Context, label string, urls []string, labs []*Lab, keyPrefix string) error {
	groupSize := 1
	if labs[0].Branch == labs[len(labs)-1].Branch {
		groupSize = len(labs)
	}
	err := RunParallel(ctx, len(labs)/groupSize*len(urls), GetConcurrency(), func(ctx context.Context, index int) error {
		group := labs[index/len(urls)*groupSize:][:groupSize]
		client := e.NewClient(fmt.Sprint("check-", index))
		client.BKVPath = group[0].BKVPath
		return CheckClone(ctx, client, urls[index%len(urls)], group, keyPrefix)
	})
	if err != nil {
		return err
	}
	var commitCount, valueCount int
	for _, lab := range labs {
		commitCount += len(lab.Commits)
		valueCount += len(lab.digests)
	}
	e.Printf("check %s: %d commits and %d values are on each of %d servers, 0 lost\n",
		label, commitCount, valueCount, len(urls))
	return nil
}

// CheckClone makes a temporary clone of the branch that labs share, and requires all their commits.
// Unless keyPrefix is empty, the keys under it must be exactly those of labs.
func CheckClone(
	ctx context.Context, client *Client, url string, labs []*Lab, keyPrefix string, cloneFlags ...string,
) (err error) {
	if len(labs) == 0 {
		return nil
	}
	defer func() { err = errors.Join(err, os.RemoveAll(client.Directory)) }()
	if _, err = client.Clone(ctx, []string{url}, append(cloneFlags, "--branch", labs[0].Branch)...); err != nil {
		return err
	}
	if err = CheckCommits(ctx, client, labs); err == nil && keyPrefix != "" {
		err = CheckValues(ctx, client, labs, keyPrefix)
	}
	if err != nil {
		return fmt.Errorf("clone of %s from %s: %w", labs[0].Branch, url, err)
	}
	return nil
}

// CheckCommits requires that the clone of client has every commit of labs.
func CheckCommits(ctx context.Context, client *Client, labs []*Lab) error {
	history, err := client.List(ctx, "log", "origin/"+labs[0].Branch)
	if err != nil {
		return err
	}
	isPresent := map[string]bool{}
	for _, commit := range history {
		isPresent[commit.Commit] = true
	}
	for _, lab := range labs {
		for _, commit := range lab.Commits {
			if !isPresent[commit] {
				return fmt.Errorf("data loss: saved commit %s of %s is missing", commit, lab.Name)
			}
		}
	}
	return nil
}

// CheckValues requires that the keys under keyPrefix in the clone of client are exactly those of labs, and verifies the clone.
func CheckValues(ctx context.Context, client *Client, labs []*Lab, keyPrefix string) error {
	if err := CheckValuesAt(ctx, client, "origin/"+labs[0].Branch, labs, keyPrefix); err != nil {
		return err
	}
	_, err := client.Run(ctx, "verify")
	return err
}

// CheckValuesAt requires that the keys under keyPrefix at revision are exactly those of labs.
func CheckValuesAt(ctx context.Context, client *Client, revision string, labs []*Lab, keyPrefix string) error {
	expected := map[string][sha256.Size]byte{}
	for _, lab := range labs {
		maps.Copy(expected, lab.digests)
	}
	err := client.Export(ctx, func(record Record) error {
		if digest, found := expected[record.Key]; !found || digest != sha256.Sum256([]byte(record.Value)) {
			return fmt.Errorf("key %q has a value that was never committed", record.Key)
		}
		delete(expected, record.Key)
		return nil
	}, "--at", revision, "--prefix", keyPrefix)
	if err != nil {
		return err
	}
	if len(expected) > 0 {
		return fmt.Errorf("data loss: %d saved values are missing", len(expected))
	}
	return nil
}

// CheckExport requires that the export with flags has keyCount ascending keys, each with the value that getValue gives.
func (c *Client) CheckExport(ctx context.Context, keyCount int, getValue func(key string) string, flags ...string) error {
	previousKey, exportedCount := "", 0
	err := c.Export(ctx, func(record Record) error {
		if record.Key <= previousKey || record.Value != getValue(record.Key) {
			return fmt.Errorf("exported key %q is out of order or has a wrong value", record.Key)
		}
		previousKey, exportedCount = record.Key, exportedCount+1
		return nil
	}, flags...)
	if err == nil && exportedCount != keyCount {
		err = fmt.Errorf("%s has %d keys, expected %d", c.Directory, exportedCount, keyCount)
	}
	return err
}
