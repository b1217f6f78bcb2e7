package bench

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strconv"

	"github.com/cuvela/bkv/internal/sshtest"
)

// Lab is one pusher's repository, with a record of everything that it has committed.
type Lab struct {
	*Client
	Name, Branch string
	// Commits lists the lab's own commits. Head is the newest.
	Commits []string
	Head    string
	digests map[string][sha256.Size]byte
	// Proxies has one element for each server if the lab gets connection faults, and is otherwise empty.
	Proxies []*sshtest.Proxy
}

// NewLab returns a lab without commits. It does not create the repository.
func NewLab(client *Client, name, branch string) *Lab {
	return &Lab{Client: client, Name: name, Branch: branch, digests: map[string][sha256.Size]byte{}}
}

// ImportBatch commits b, and records its values. The caller adds the new commits to Commits.
func (l *Lab) ImportBatch(ctx context.Context, b Batch) (Result, error) {
	return l.Import(ctx, func(yield func(Record) bool) {
		for record := range b.GenerateRecords(l.Name) {
			l.recordValue(record)
			if !yield(record) {
				return
			}
		}
	})
}

// RecordValues records the values of b without committing them.
func (l *Lab) RecordValues(b Batch) {
	for record := range b.GenerateRecords(l.Name) {
		l.recordValue(record)
	}
}

func (l *Lab) recordValue(record Record) {
	if record.Commit == "" {
		l.digests[record.Key] = sha256.Sum256([]byte(record.Value))
	}
}

// CommitBatch commits b, and records its values and commits.
func (l *Lab) CommitBatch(ctx context.Context, b Batch) error {
	if _, err := l.ImportBatch(ctx, b); err != nil {
		return err
	}
	commits, err := l.List(ctx, "log", "-n", strconv.Itoa(b.CommitCount))
	if err != nil {
		return err
	}
	if len(commits) != b.CommitCount {
		return fmt.Errorf("%s: log lists %d commits; expected %d", l.Name, len(commits), b.CommitCount)
	}
	l.Head = commits[0].Commit
	for _, commit := range commits {
		l.Commits = append(l.Commits, commit.Commit)
	}
	return nil
}

// InitOnBranch creates an empty repository whose remote is urls, and whose current branch is branch.
func InitOnBranch(ctx context.Context, client *Client, urls []string, branch string) error {
	if err := client.Init(ctx); err != nil {
		return err
	}
	_, err := client.Run(ctx, append([]string{"remote", "add", "origin"}, urls...)...)
	if err != nil || branch == "main" {
		return err
	}
	_, err = client.Run(ctx, "switch", "-c", branch)
	return err
}

// CreateSharedBranch saves the common ancestor of all labs, unless another machine already has.
func CreateSharedBranch(ctx context.Context, client *Client, urls []string, branch string) error {
	if err := InitOnBranch(ctx, client, urls, branch); err != nil {
		return err
	}
	if err := client.Commit(ctx, "base "+client.Directory, Record{Key: "README", Value: "shared branch"}); err != nil {
		return err
	}
	if result, err := client.Run(ctx, "push", "origin"); result.ExitCode != ExitRefused {
		return err
	}
	return nil
}

// InitOwnBranch creates the repository of a lab with a new branch, and contacts the remote once. A clone of an
// existing remote would download every other branch.
func (l *Lab) InitOwnBranch(ctx context.Context, urls []string) error {
	if err := InitOnBranch(ctx, l.Client, urls, l.Branch); err != nil {
		return err
	}
	if result, err := l.Run(ctx, "fetch", "origin", l.Branch); result.ExitCode != ExitNotFound {
		return err
	}
	return nil
}
