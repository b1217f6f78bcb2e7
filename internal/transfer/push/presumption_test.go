package push_test

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// listRequestsBeforeEntry returns the sorted operations and files of what push sends to the server at index before its entry.
func (f *fixture) listRequestsBeforeEntry(index int, push func()) (requests []string) {
	var mutex sync.Mutex
	hasEntry := false
	f.Servers[index].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
		mutex.Lock()
		if hasEntry = hasEntry || isEntry(request); !hasEntry {
			directory := strings.Split(request.Path, "/")[1]
			requests = append(requests, fmt.Sprint(request.Operation, " ", directory, path.Ext(request.Path)))
		}
		mutex.Unlock()
		return apply(request)
	})
	push()
	f.Servers[index].SetHook(nil)
	slices.Sort(requests)
	return requests
}

func TestPushOnItsOwnBaseReadsOnlyItsMarkerBeforeTheFirstEntry(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		requests := f.listRequestsBeforeEntry(0, func() { writer.save("second") })
		expectEqual(t, "the list of requests", strings.Join(requests, ", "), "append packs.data, append packs.index, read packs.data, "+
			"stat absent, stat feeds, stat heads, stat packs.data, stat packs.sealed, stat state")
	})
}

func markSecondStale(next *commitlog.Snapshot) { next.Members[1].StaleReasons = commitlog.StaleLoss }

func TestPushOnItsOwnBaseSendsNoEntryToAStaleMember(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		f.updateSnapshot(markSecondStale)
		writer.expectPush(backend.Partial, writer.commit("second"))
		expectEqual(t, "the number of moves on the stale member", len(f.listMoves(1, mainRef)), 1)
	})
}

// A power loss or a restore can give another snapshot the size of the one that a clone has seen.
func TestNoResultOfAPushRestsOnTheSizeOfTheState(t *testing.T) {
	for name, hasRival := range map[string]bool{"saved by the stale member": false, "refused by the stale member": true} {
		t.Run(name, func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				const stateSize = 1000
				statePaths := make([]string, len(f.Servers))
				for index, server := range f.Servers {
					statePaths[index] = MustReturn(filepath.Glob(filepath.Join(server.Root, "*", replica.StatePath)))[0]
				}
				writeState := func(index int, data []byte, size int) {
					MustSucceed(os.WriteFile(statePaths[index], slices.Concat(data, bytes.Repeat([]byte{' '}, size-len(data))), 0o666))
				}
				initial := [][]byte{MustReturn(os.ReadFile(statePaths[0])), MustReturn(os.ReadFile(statePaths[1]))}
				writeState(0, initial[0], stateSize)
				writer := f.newLab()
				writer.save("first")
				if hasRival {
					rival := writer.copyDisk()()
					rival.pushWithout(0, backend.Partial, rival.commit("rival"))
				}
				writeState(0, initial[0], len(initial[0]))
				f.updateSnapshot(markSecondStale)
				writeState(0, MustReturn(os.ReadFile(statePaths[0])), stateSize)
				writeState(1, initial[1], len(initial[1])) // The update has reached only the first server.
				writer.expectPush(backend.Partial, writer.commit("second"))
			})
		})
	}
}

// Both servers have been restored and repaired, so the clone's base is lost with its epoch.
func TestPushReportsNoLossOfAnEpochThatItHasOnlyPresumed(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		padStates := func() {
			for _, server := range f.Servers {
				EditFile(MustReturn(filepath.Glob(filepath.Join(server.Root, "*", replica.StatePath)))[0], func(data []byte) []byte {
					return append(data, bytes.Repeat([]byte{' '}, 1000-len(data))...)
				})
			}
		}
		writer := f.newLab()
		writer.save("kept")
		backups := []string{f.Servers[0].Backup(), f.Servers[1].Backup()}
		padStates()
		writer.save("lost")
		writer.save("lost too")
		for index, server := range f.Servers {
			server.RollBack(backups[index])
		}
		f.updateSnapshot(func(next *commitlog.Snapshot) {
			for index := range next.Members {
				next.Members[index].Epoch[0]++
				next.Members[index].EpochCount++
			}
		})
		padStates()
		writer.expectPush(backend.Saved, writer.commit("second"))
	})
}
