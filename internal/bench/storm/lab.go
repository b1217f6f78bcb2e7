package storm

import (
	"bufio"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"strconv"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/sshtest"
)

// batch describes the data of one push. Equal batches generate equal records for one lab.
type batch struct {
	seed                               uint64
	name                               string
	commitCount, valueCount, valueSize int
}

func (b batch) generateRecords(labName string) iter.Seq[bench.Record] {
	return func(yield func(bench.Record) bool) {
		random := bench.NewRandom(b.seed, labName+" "+b.name)
		for commitIndex := range b.commitCount {
			for range b.valueCount {
				value := bench.GenerateCSV(random, bench.GenerateSize(random, b.valueSize))
				if !yield(bench.Record{Key: bench.GenerateKey(random, labName+"/"), Value: string(value)}) {
					return
				}
			}
			if !yield(bench.Record{Commit: fmt.Sprintf("%s %s commit=%d", labName, b.name, commitIndex)}) {
				return
			}
		}
	}
}

// writeStoredValues writes the stored form of one lab's values, and returns its size. That omits tree
// nodes and commits, so it is slightly smaller than what a push must send.
func (b batch) writeStoredValues(output io.Writer, labName string) (byteCount int64, err error) {
	buffered := bufio.NewWriter(output)
	var stored []byte
	for record := range b.generateRecords(labName) {
		if record.Commit == "" {
			stored = pack.AppendRecord(stored[:0], object.KindBlob, []byte(record.Value))
			byteCount += int64(len(stored))
			_, _ = buffered.Write(stored) // Flush returns the first error.
		}
	}
	return byteCount, buffered.Flush()
}

// lab is one pusher's repository, with a record of everything that it has committed.
type lab struct {
	*bench.Client
	name, branch string
	// commits lists the lab's own commits. head is the newest.
	commits []string
	head    string
	digests map[string][sha256.Size]byte
	// proxies has one element for each server if the lab gets connection faults, and is otherwise empty.
	proxies []*sshtest.Proxy
}

func newLab(client *bench.Client, name, branch string) *lab {
	return &lab{Client: client, name: name, branch: branch, digests: map[string][sha256.Size]byte{}}
}

func (l *lab) commitBatch(ctx context.Context, b batch) error {
	_, err := l.Import(ctx, func(yield func(bench.Record) bool) {
		for record := range b.generateRecords(l.name) {
			if record.Commit == "" {
				l.digests[record.Key] = sha256.Sum256([]byte(record.Value))
			}
			if !yield(record) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	commits, err := l.List(ctx, "log", "-n", strconv.Itoa(b.commitCount))
	if err != nil {
		return err
	}
	if len(commits) != b.commitCount {
		return fmt.Errorf("%s: log lists %d commits; expected %d", l.name, len(commits), b.commitCount)
	}
	l.head = commits[0].Commit
	for _, commit := range commits {
		l.commits = append(l.commits, commit.Commit)
	}
	return nil
}

func initOnBranch(ctx context.Context, client *bench.Client, urls []string, branch string) error {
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
