package objectindex

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

var seedCount = flag.Uint64("seeds", 8, "number of seeds for TestConcurrentUpkeepWithFaults")

var errInjected = errors.New("injected fault")

// faultyServer delays every request, fails some, and applies some failed writes minutes later. A
// client stops at its first failure, which models its death at that step.
type faultyServer struct {
	*memoryServer
	randomMutex sync.Mutex
	random      *rand.Rand
	lateWrites  sync.WaitGroup
}

func (s *faultyServer) draw(limit int) int {
	s.randomMutex.Lock()
	defer s.randomMutex.Unlock()
	return s.random.IntN(limit)
}

func (s *faultyServer) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(s.draw(1e6)) * (limit / 1e6))
}

func (s *faultyServer) applyWrite(write func() error) error {
	s.sleepUpTo(100 * time.Millisecond)
	switch s.draw(40) {
	case 0:
		return errInjected
	case 1, 2:
		s.lateWrites.Go(func() {
			s.sleepUpTo(3 * time.Minute)
			_ = write()
		})
		return errInjected
	case 3: // the client pauses, then continues
		s.sleepUpTo(20 * time.Second)
	}
	return write()
}

func (s *faultyServer) Replace(ctx context.Context, name string, data []byte) error {
	data = bytes.Clone(data)
	return s.applyWrite(func() error { return s.memoryServer.Replace(ctx, name, data) })
}

func (s *faultyServer) Delete(ctx context.Context, name string) error {
	return s.applyWrite(func() error { return s.memoryServer.Delete(ctx, name) })
}

func (s *faultyServer) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	s.sleepUpTo(100 * time.Millisecond)
	data, err := s.memoryServer.Read(ctx, name, offset, length)
	switch s.draw(500) {
	case 0:
		return data[:len(data)/2], errInjected
	case 1:
		clear(data)
	}
	return data, err
}

// List omits the files that are created or deleted while it runs.
func (s *faultyServer) List(ctx context.Context, name string) ([]transport.FileInfo, error) {
	before, _ := s.memoryServer.List(ctx, name)
	s.sleepUpTo(100 * time.Millisecond)
	after, err := s.memoryServer.List(ctx, name)
	return slices.DeleteFunc(after, func(file transport.FileInfo) bool {
		return !slices.ContainsFunc(before, func(other transport.FileInfo) bool { return other.Name == file.Name })
	}), err
}

func (s *faultyServer) damageRandomFile() {
	defer s.beginRequest()()
	if len(s.files) == 0 {
		return
	}
	name := slices.Sorted(maps.Keys(s.files))[s.draw(len(s.files))]
	if data := s.files[name]; len(data) == 0 || s.draw(3) == 0 {
		delete(s.files, name)
	} else if s.draw(2) == 0 {
		s.files[name] = data[:s.draw(len(data))]
	} else {
		data[s.draw(len(data))] ^= 0x10
	}
}

// runSession opens the index, does upkeep, and checks a lookup.
func (s *faultyServer) runSession(ctx context.Context, record testRecord, endOffset int64) (isComplete bool, err error) {
	x, err := Open(ctx, s, Directory, record.verifyCursor)
	if err != nil {
		return false, err
	}
	x.policy.targetEntryCount = testRunSize
	s.sleepUpTo(time.Second)
	if s.draw(60) == 0 {
		err = x.MergeAll(ctx)
	} else if s.draw(4) > 0 {
		_, err = record.runUpkeep(ctx, x, endOffset)
	}
	if err != nil {
		return false, err
	}
	cursor := x.GetCursor()
	entries := record.getEntries(max(cursor.Offset-5, 0), cursor.Offset)
	for range min(cursor.Offset, 10) {
		entries = append(entries, record.getEntry(int64(s.draw(int(cursor.Offset)))))
	}
	return checkLookup(ctx, x, cursor, entries)
}

// The seed fixes the sequence of faults. The order of simultaneous requests still varies.
func TestConcurrentUpkeepWithFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runFaultScenario(t, seed, seed%2 == 1) })
		})
	}
}

func runFaultScenario(t *testing.T, seed uint64, hasDamage bool) {
	const finalOffset = 6000
	record := testRecord{duplicateInterval: 11}
	server := &faultyServer{memoryServer: newMemoryServer(), random: rand.New(rand.NewPCG(seed, 0))}
	var endOffset, completeCount, incompleteCount atomic.Int64
	var clients sync.WaitGroup
	for range 6 {
		clients.Go(func() {
			for end := endOffset.Add(10); end <= finalOffset; end = endOffset.Add(10) {
				if hasDamage && server.draw(20) == 0 {
					server.damageRandomFile()
				}
				if isComplete, err := server.runSession(t.Context(), record, end); isComplete {
					completeCount.Add(1)
				} else if err == nil {
					incompleteCount.Add(1)
				} else if !errors.Is(err, errInjected) {
					t.Error(err)
				}
			}
		})
	}
	clients.Wait()
	x := mustOpen(t, server.memoryServer, record)
	mustSucceed(t, x.RemoveSuperseded(t.Context()))
	cursor := x.GetCursor()
	server.lateWrites.Wait()
	t.Logf("%d complete and %d incomplete lookups, %+v", completeCount.Load(), incompleteCount.Load(), x.GetStats())
	// Without damage, only an interrupted Add of several files leaves a gap, until the next upkeep.
	if completeCount.Load() < 200 || (!hasDamage && incompleteCount.Load() > completeCount.Load()/10) {
		t.Error("too few lookups were complete")
	}

	// Without damage, no interleaving may lose a run that holds the bulk of the entries.
	x = mustOpen(t, server.memoryServer, record)
	_, err := x.Verify(t.Context())
	mustSucceed(t, err)
	suppliedCount, err := record.runUpkeep(t.Context(), x, cursor.Offset)
	if err != nil || (!hasDamage && suppliedCount > finalOffset/4) {
		t.Errorf("repair needed %d entries, error %v", suppliedCount, err)
	}

	// Without faults, upkeep converges to one run for each hash and no other files.
	mustSucceed(t, x.MergeAll(t.Context()))
	mustGrow(t, x, record, finalOffset+1, finalOffset)
	_, err = record.runUpkeep(t.Context(), x, finalOffset+1)
	mustSucceed(t, errors.Join(err, x.MergeAll(t.Context())))
	mustFindAll(t, server.memoryServer, record, finalOffset+1)
	if stats := x.GetStats(); stats.EntryCount != finalOffset+1 || stats.MaxRunsPerHash != 1 || len(server.files) != stats.FileCount+1 {
		t.Errorf("after MergeAll: %+v, %d files on the server", stats, len(server.files))
	}
}
