package replica_test

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// countRequests returns the listings, and the reads of records, that run sends to server.
func countRequests(server *replicatest.Server, run func()) (listCount, readCount int64) {
	var lists, reads atomic.Int64
	server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
		if request.Operation == transport.OperationList {
			lists.Add(1)
		} else if request.Operation == transport.OperationRead && request.Length > commitlog.AnchorSize && strings.Contains(request.Path, "heads/") {
			reads.Add(1)
		}
		return apply(request)
	})
	defer server.SetHook(nil)
	run()
	return lists.Load(), reads.Load()
}

func TestGlobReadsOnlyTheRecordsThatHaveMoved(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		reader, expected := remote.NewClone(), map[string]int{}
		for number := range 30 {
			expected[fmt.Sprint("heads/lab/", number)] = 1
			MustSucceed(t, push(lab, fmt.Sprint("heads/lab/", number), 1))
		}
		expectCounts := func(expectsListing bool, expectedReadCount int64) {
			t.Helper()
			listCount, readCount := countRequests(remote.Servers[0], func() { expectHeads(t, reader, "heads/lab/*", expected) })
			if (listCount > 0) != expectsListing || readCount != expectedReadCount {
				t.Errorf("%d listings and %d reads; expected %t and %d", listCount, readCount, expectsListing, expectedReadCount)
			}
		}
		expectCounts(true, 31)
		expectCounts(false, 0)
		expected["heads/lab/7"] = 2
		MustSucceed(t, push(lab, "heads/lab/7", 2))
		MustSucceed(t, push(lab, mainName, 2))
		expectCounts(false, 1)
		// An invalid tail costs one listing, which skips the saved records of unchanged size.
		editFile(t, getFeedPath(remote.Servers[0], mainName), func(data []byte) []byte { return append(data, make([]byte, 40)...) })
		expectCounts(true, 0)
		expectCounts(false, 0)
		// The note that an earlier pattern has passed still counts.
		expectHeads(t, reader, "heads/m*", map[string]int{mainName: 2})
	})
}

func TestGlobReadsARecordOnceAfterManyPushes(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		reader := remote.NewClone()
		for _, numbers := range [][2]int{{1, 10}, {11, 20}} { // The first read follows a listing, and the second a note.
			for number := numbers[0]; number <= numbers[1]; number++ {
				MustSucceed(t, push(lab, "heads/lab/1", number))
			}
			var readCount atomic.Int64
			remote.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
				if request.Operation == transport.OperationRead && request.Length > commitlog.AnchorSize &&
					strings.HasSuffix(request.Path, commitlog.GetRefID("heads/lab/1").Digest.String()) {
					readCount.Add(1)
				}
				return apply(request)
			})
			expectHeads(t, reader, "heads/lab/*", map[string]int{"heads/lab/1": numbers[1]})
			if remote.Servers[0].SetHook(nil); readCount.Load() != 1 {
				t.Errorf("%d reads of the record after push %d, expected 1", readCount.Load(), numbers[1])
			}
		}
	})
}

// Each case damages the feed, whose last note is that of a saved push, which follows the reader's cursor at offset.
func TestGlobSeesAPushWhoseNoteIsDamaged(t *testing.T) {
	for name, damage := range map[string]func(feed []byte, offset int) []byte{
		"corrupt": func(feed []byte, offset int) []byte { feed[offset+3]++; return feed },
		"zeroed":  func(feed []byte, offset int) []byte { clear(feed[offset:]); return feed },
		"interleaved": func(feed []byte, offset int) []byte {
			other := commitlog.Note{BaseOffset: 1}.Encode()
			return append(append(append(feed[:offset+16:offset+16], other[:16]...), feed[offset+16:]...), other[16:]...)
		},
		"split by a valid note": func(feed []byte, offset int) []byte {
			return append(append(feed[:offset+16:offset+16], commitlog.Note{}.Encode()...), feed[offset+16:]...)
		},
		"in place of the cursor's": func(feed []byte, offset int) []byte {
			return append(feed[:offset-commitlog.NoteSize], feed[offset:]...)
		},
		"deleted": func([]byte, int) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
				reader := remote.NewClone()
				expectHeads(t, reader, "*", map[string]int{mainName: 1})
				MustSucceed(t, push(lab, mainName, 2))
				editFile(t, getFeedPath(remote.Servers[0], mainName), func(feed []byte) []byte { return damage(feed, len(feed)-commitlog.NoteSize) })
				expectHeads(t, reader, "*", map[string]int{mainName: 2})
				MustSucceed(t, os.Remove(getFeedPath(remote.Servers[0], mainName)))
				MustSucceed(t, push(lab, mainName, 3))
				expectHeads(t, reader, "*", map[string]int{mainName: 3})
			})
		})
	}
}

func TestListingReadsASavedEntryThatHasReplacedAProvisionalOne(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		reader := remote.NewClone()
		var losePower []func()
		for _, server := range remote.Servers {
			losePower = append(losePower, keepFile(t, getFeedPath(server, mainName)), keepFile(t, getRecordPath(server, mainName)))
		}
		remote.Servers[1].IsDown.Store(true)
		_ = push(remote.NewClone(), mainName, 2)
		remote.Servers[1].IsDown.Store(false)
		_, err := read(reader, "*")
		MustSucceed(t, err)
		for _, restore := range losePower {
			restore()
		}
		MustSucceed(t, push(remote.NewClone(), mainName, 3))
		expectHeads(t, reader, "*", map[string]int{mainName: 3})
	})
}

func TestPushRepeatsItsEntryAndNoteAfterAnyLostReply(t *testing.T) {
	for _, part := range []string{"heads/", "feeds/"} {
		for serverCount := 1; serverCount <= 2; serverCount++ {
			for _, isApplied := range []bool{false, true} {
				t.Run(fmt.Sprint(part, serverCount, isApplied), func(t *testing.T) {
					runSimulated(t, serverCount, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
						reader := remote.NewClone()
						expectHeads(t, reader, "*", map[string]int{mainName: 1})
						interceptOnce(remote.Servers[0], transport.OperationAppend, part, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
							if isApplied {
								_, _ = apply(request)
							}
							return transport.Reply{}, io.ErrUnexpectedEOF
						})
						MustSucceed(t, push(lab, mainName, 2))
						expectHeads(t, reader, "*", map[string]int{mainName: 2})
					})
				})
			}
		}
	}
}

func TestLongBacklogOfNotesIsNotRead(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		reader := remote.NewClone()
		expectHeads(t, reader, "*", map[string]int{mainName: 1})
		editFile(t, getFeedPath(remote.Servers[0], mainName), func(feed []byte) []byte {
			for offset := range int64(10_000) {
				feed = append(feed, commitlog.Note{BaseOffset: offset}.Encode()...)
			}
			return feed
		})
		MustSucceed(t, push(lab, mainName, 2))
		s := reader.Open()
		if heads, err := readInSession(t.Context(), s, "*"); err != nil || heads[0][mainName] != newHead(2) || s.GetCounters().IndexBytes > 16<<10 {
			t.Errorf("the heads are %.6v, with error %v, after %d bytes", heads, err, s.GetCounters().IndexBytes)
		}
	})
}

func TestGlobForgetsAProvisionalEntryThatAPowerLossHasRemoved(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		server, reader := remote.Servers[0], remote.NewClone()
		losePower := keepFile(t, getRecordPath(server, mainName))
		rejectWrites(server, "feeds/")
		rejectWrites(remote.Servers[1], "")
		ExpectError(t, push(remote.NewClone(), mainName, 2), transport.ErrRejected)
		if heads, err := read(reader, "*"); err != nil || heads[0][mainName] != newHead(2) {
			t.Fatalf("the heads are %.6v, with error %v", heads, err)
		}
		losePower()
		expectHeads(t, reader, "*", map[string]int{mainName: 1})
	})
}

func TestListingAfterARollbackTrustsNoSize(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, _ *replicatest.Clone) {
		backup, reader := remote.Servers[0].Backup(), remote.NewClone()
		// A confirmation would show the loss itself.
		remote.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if request.IsUnsynced {
				return transport.Reply{}, transport.ErrRejected
			}
			return apply(request)
		})
		for number := 2; number <= 3; number++ {
			remote.Servers[0].RollBack(backup)
			MustSucceed(t, push(remote.NewClone(), "tags/v1", number))
			expectHeads(t, reader, "tags/*", map[string]int{"tags/v1": number})
		}
	})
}

func TestFeedIsReadWithALongRequestOnlyIfItHasGrown(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, _ *replicatest.Clone) {
		server, s := remote.Servers[0], remote.NewClone().Open()
		_, err := readInSession(t.Context(), s, "*")
		MustSucceed(t, err)
		_, cursors, _, err := s.Members[0].ReadNotes(t.Context(), replica.Cursors{}, 1<<20)
		MustSucceed(t, err)
		for noteCount, expectedCount := range []int64{0, 1} {
			noteCount *= 2000
			editFile(t, getFeedPath(server, mainName), func(feed []byte) []byte {
				for offset := range int64(noteCount) {
					feed = append(feed, commitlog.Note{BaseOffset: offset}.Encode()...)
				}
				return feed
			})
			var longCount atomic.Int64
			server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
				if request.Length > 32<<10 {
					longCount.Add(1)
				}
				return apply(request)
			})
			notes, _, isComplete, err := s.Members[0].ReadNotes(t.Context(), cursors, 1<<20)
			if err != nil || !isComplete || len(notes) != noteCount || longCount.Load() != expectedCount {
				t.Errorf("%d of %d notes after %d long reads; complete: %t; error: %v", len(notes), noteCount, longCount.Load(), isComplete, err)
			}
		}
	})
}
