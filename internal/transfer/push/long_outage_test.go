package push_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// countingFiles counts the bytes that are written to the state of the pushes.
type countingFiles struct {
	backend.Files
	byteCount atomic.Int64
}

func (f *countingFiles) WriteFile(name string, data []byte, isDurable bool) error {
	if strings.HasPrefix(name, "push-") {
		f.byteCount.Add(int64(len(data)))
	}
	return f.Files.WriteFile(name, data, isDurable)
}

type countingStore struct {
	backend.Store
	lookupCount atomic.Int64
}

func (s *countingStore) Has(hash object.Hash) (bool, error) {
	s.lookupCount.Add(1)
	return s.Store.Has(hash)
}

// pushPartially makes pushCount pushes of one value each, while the second server is down.
func (l *lab) pushPartially(prefix string, pushCount, valueSize int) (head backend.Head) {
	for index := range pushCount {
		head = l.commitValues(fmt.Sprint(prefix, index), 1, valueSize)
		l.pushWithout(1, backend.Partial, head)
	}
	return head
}

// maxStateBytesPerPush allows for the four writes of its state by a push.
const maxStateBytesPerPush = 4 * 160

// measureStateGrowth returns the bytes that each earlier partial push adds to the local writes of a push.
func (f *fixture) measureStateGrowth(t *testing.T) int64 {
	const pushCount = 40
	writer := f.newLab()
	writer.save("first")
	files, store := &countingFiles{Files: writer.config.Files}, &countingStore{Store: writer.config.Local.Store}
	writer.config.Files, writer.config.Local.Store = files, store
	var byteCounts, lookupCounts [2]int64
	for round := range 2 {
		writer.pushPartially(fmt.Sprint(round, "/"), pushCount-1, 100)
		files.byteCount.Store(0)
		store.lookupCount.Store(0)
		writer.pushPartially(fmt.Sprint(round, "/counted"), 1, 100)
		byteCounts[round], lookupCounts[round] = files.byteCount.Load(), store.lookupCount.Load()
	}
	// The one lookup shows that the clone still has the head of that push.
	expectAtMost(t, "the lookups that the earlier pushes add", lookupCounts[1]-lookupCounts[0], pushCount)
	return (byteCounts[1] - byteCounts[0]) / pushCount
}

func TestEarlierPartialPushesAddLittleToTheStateOfAPush(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		expectAtMost(t, "the written bytes that an earlier push adds", f.measureStateGrowth(t), maxStateBytesPerPush)
	})
}

func TestKnownIssueEarlierPartialPushesEnlargeTheStateOfAPushBeforeTheUpgrade(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		f.updateSnapshot(func(next *commitlog.Snapshot) { next.RequiredFeatures = nil })
		var failure error
		if byteCount := f.measureStateGrowth(t); byteCount > maxStateBytesPerPush {
			failure = fmt.Errorf("an earlier push adds %d written bytes, expected at most %d", byteCount, maxStateBytesPerPush)
		}
		knownissue.ExpectFailure(t, "PS1", "written bytes, expected at most", failure)
	})
}

// Until the remote requires a feature, release 0.5 may push from the same clone, and reads back only the uploads in the field Unsaved.
func TestStateListsEveryUnsavedUploadInTheFieldOfRelease05(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		const pushCount = 40
		f.updateSnapshot(func(next *commitlog.Snapshot) { next.RequiredFeatures = nil })
		writer := f.newLab()
		writer.save("first")
		writer.pushPartially("partial", pushCount, 100)
		var stored struct{ Unsaved []json.RawMessage }
		MustSucceed(json.Unmarshal(MustReturn(writer.config.Files.ReadFile(fmt.Sprint("push-", codec.ComputeDigest([]byte(writer.config.Name))))), &stored))
		if len(stored.Unsaved) != pushCount {
			t.Errorf("Unsaved has %d uploads, expected %d", len(stored.Unsaved), pushCount)
		}
	})
}

func TestSavedPushCoversTheOldestOfManyPartialPushes(t *testing.T) {
	for _, fault := range []string{"corrupt upload", "collection"} {
		for _, stateFile := range []string{"intact", "torn", "rewritten by release 0.5"} {
			t.Run(fault+", "+stateFile, func(t *testing.T) {
				runOnServers(t, 2, func(t *testing.T, f *fixture) {
					const pushCount, valueSize = 40, 2000
					writer := f.newLab()
					writer.save("first")
					head := writer.pushPartially("partial", pushCount, valueSize)
					switch name := fmt.Sprint("push-", codec.ComputeDigest([]byte(writer.config.Name))); stateFile {
					case "torn":
						MustSucceed(writer.config.Files.WriteFile(name, nil, false))
					case "rewritten by release 0.5": // Its refused push drops the fields that it does not know.
						var fields struct{ Scope, Pack, Unsaved, Partial json.RawMessage }
						MustSucceed(json.Unmarshal(MustReturn(writer.config.Files.ReadFile(name)), &fields))
						MustSucceed(writer.config.Files.WriteFile(name, MustReturn(json.Marshal(fields)), false))
					}
					if fault == "collection" {
						f.updateSnapshot(func(next *commitlog.Snapshot) { next.CollectionCount++ })
					} else {
						f.corruptUpload(0, f.listMoves(0, mainRef)[1].Slice)
					}
					oldAddress := f.listMoves(0, mainRef)[pushCount].Slice
					writer.expectPush(backend.Saved, head)
					f.expectHeads(head)
					moves := f.listMoves(0, mainRef)
					if address := moves[len(moves)-1].Slice; fault == "collection" && (address == oldAddress || address.Length < pushCount*valueSize) {
						t.Errorf("the last move names %v of %d bytes, expected a new slice with %d values", address, address.Length, pushCount)
					}
				})
			})
		}
	}
}
