package storm

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"runtime"
	"strconv"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// lab is one pusher's repository, with a record of everything that it has committed.
type lab struct {
	*bench.Client
	name, branch string
	// commits lists the lab's own commits. head is the newest.
	commits []string
	head    string
	digests map[string][sha256.Size]byte
	// storedBytes is the size of the compressed values of the latest batch.
	storedBytes int64
}

func newLab(environment *bench.Environment, index int, name, branch string) *lab {
	return &lab{Client: environment.NewClient("labs/" + strconv.Itoa(index)), name: name, branch: branch, digests: map[string][sha256.Size]byte{}}
}

// batch describes the data of one push. Equal batches generate equal records.
type batch struct {
	seed                               uint64
	number                             int
	commitCount, valueCount, valueSize int
}

func (l *lab) generateRecords(b batch) iter.Seq[bench.Record] {
	return func(yield func(bench.Record) bool) {
		random := bench.NewRandom(b.seed, fmt.Sprint(l.name, " ", b.number))
		for commitIndex := range b.commitCount {
			for range b.valueCount {
				value := bench.GenerateCSV(random, bench.GenerateSize(random, b.valueSize))
				if !yield(bench.Record{Key: bench.GenerateKey(random, l.name+"/"), Value: string(value)}) {
					return
				}
			}
			if !yield(bench.Record{Commit: fmt.Sprintf("%s batch %d commit %d", l.name, b.number, commitIndex)}) {
				return
			}
		}
	}
}

func (l *lab) getPayloadPath() string { return l.Directory + ".payload" }

// commitBatch commits b, and writes the stored form of its values to payload. That omits tree nodes
// and commits, so it is slightly smaller than what a push must send.
func (l *lab) commitBatch(ctx context.Context, b batch, payload io.Writer) error {
	output := bufio.NewWriter(payload)
	l.storedBytes = 0
	_, err := l.Import(ctx, func(yield func(bench.Record) bool) {
		var stored []byte
		for record := range l.generateRecords(b) {
			if record.Commit == "" {
				value := []byte(record.Value)
				l.digests[record.Key] = sha256.Sum256(value)
				stored = pack.AppendRecord(stored[:0], object.KindBlob, value)
				l.storedBytes += int64(len(stored))
				_, _ = output.Write(stored) // Flush returns the first error.
			}
			if !yield(record) {
				return
			}
		}
	})
	if err := errors.Join(err, output.Flush()); err != nil {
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

// commitNextBatch gives every lab new unpushed commits, and the floor payload for them.
func (s *storm) commitNextBatch(ctx context.Context) error {
	s.batch.number++
	return bench.RunParallel(ctx, len(s.labs), 2*runtime.NumCPU(), func(ctx context.Context, index int) error {
		lab := s.labs[index]
		if s.SkipFloor {
			return lab.commitBatch(ctx, s.batch, io.Discard)
		}
		payload, err := os.Create(lab.getPayloadPath())
		if err != nil {
			return err
		}
		return errors.Join(lab.commitBatch(ctx, s.batch, payload), payload.Close())
	})
}

// createLabs creates the repositories. Each has contacted the remote once, as a real lab has.
func (s *storm) createLabs(ctx context.Context) error {
	if err := os.MkdirAll(s.environment.GetPath("labs"), 0o777); err != nil {
		return err
	}
	if s.SharedBranch != "" {
		if err := s.createSharedBranch(ctx); err != nil {
			return err
		}
	}
	s.labs = make([]*lab, s.PusherCount)
	return bench.RunParallel(ctx, s.PusherCount, s.getConcurrency(), func(ctx context.Context, index int) error {
		name := s.Prefix + strconv.Itoa(index)
		if s.SharedBranch != "" {
			s.labs[index] = newLab(s.environment, index, name, s.SharedBranch)
			return s.cloneLab(ctx, s.labs[index], []string{"--branch", s.SharedBranch}, "switch", s.SharedBranch)
		}
		s.labs[index] = newLab(s.environment, index, name, name)
		if len(s.URLs)+len(s.ServerRoots) == 0 {
			return s.cloneLab(ctx, s.labs[index], nil, "switch", "-c", name)
		}
		// A clone of an existing remote would download every other branch.
		if err := initOnBranch(ctx, s.labs[index].Client, s.urls, name); err != nil {
			return err
		}
		if result, err := s.labs[index].Run(ctx, "fetch", "origin", name); result.ExitCode != bench.ExitNotFound {
			return err
		}
		return nil
	})
}

func (s *storm) cloneLab(ctx context.Context, lab *lab, cloneFlags []string, switchArgs ...string) error {
	if s.Lazy {
		cloneFlags = append(cloneFlags, "--lazy")
	}
	if _, err := lab.Clone(ctx, s.urls, cloneFlags...); err != nil {
		return err
	}
	_, err := lab.Run(ctx, switchArgs...)
	return err
}

func initOnBranch(ctx context.Context, client *bench.Client, urls []string, branch string) error {
	if err := client.Init(ctx); err != nil {
		return err
	}
	if _, err := client.Run(ctx, append([]string{"remote", "add", "origin"}, urls...)...); err != nil || branch == "main" {
		return err
	}
	_, err := client.Run(ctx, "switch", "-c", branch)
	return err
}

// createSharedBranch saves the common ancestor of all labs, unless another run already has.
func (s *storm) createSharedBranch(ctx context.Context) error {
	client := s.environment.NewClient("base")
	if err := initOnBranch(ctx, client, s.urls, s.SharedBranch); err != nil {
		return err
	}
	if err := client.Commit(ctx, "base "+s.Prefix, bench.Record{Key: "README", Value: "shared branch"}); err != nil {
		return err
	}
	if result, err := client.Run(ctx, "push", "origin"); result.ExitCode != bench.ExitRefused {
		return err
	}
	return nil
}

// getConcurrency returns the number of untimed commands that run at once. They mostly wait for the link.
func (s *storm) getConcurrency() int { return max(16, 6*runtime.NumCPU()) }
