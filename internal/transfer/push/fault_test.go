package push_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/heal"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
)

// disk tracks the bytes of a server that are readable, but not durable.
type disk struct {
	root  string
	mutex sync.Mutex
	// volatile has the ranges that no fsync has covered, or whose writeback has failed. A later fsync saves none of them.
	volatile []fileRange
}

type fileRange struct {
	path       string
	start, end int64
}

// applyUnsynced applies request, whose bytes do not reach the disk if it is an append.
func (d *disk) applyUnsynced(request transport.Request, apply applyFunc) (transport.Reply, error) {
	reply, err := apply(request)
	if err == nil && request.Operation == transport.OperationAppend {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.volatile = append(d.volatile, fileRange{filepath.Join(d.root, request.Path), reply.Info.Size, reply.Info.Size + int64(len(request.Data))})
	}
	return reply, err
}

// evict zeroes the volatile bytes. With cutsTails, as after a power loss, a file that ends in such bytes shrinks.
func (d *disk) evict(cutsTails bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, next := range slices.Backward(d.volatile) {
		data, err := os.ReadFile(next.path)
		if size := int64(len(data)); err == nil && next.start < size {
			if clear(data[next.start:min(next.end, size)]); cutsTails && next.end >= size {
				data = data[:next.start]
			}
			MustSucceed(os.WriteFile(next.path, data, 0o666))
		}
	}
	d.volatile = nil
}

var variablePart = regexp.MustCompile(`store-\w+/|[0-9a-f]{16}|/[0-9a-f]{1,3}\b|\.[0-9a-f]+-[0-9a-f-]+`)

// requestNamer gives each request a name that is the same in every run: its operation, its kind of file, and its number among those.
type requestNamer struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (n *requestNamer) nameRequest(request transport.Request) string {
	kind := fmt.Sprint(request.Operation, " ", strings.ReplaceAll(variablePart.ReplaceAllString(request.Path, ""), "/", ""))
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.counts[kind]++
	return fmt.Sprint(kind, " ", n.counts[kind])
}

// faultRun is one push with a fault.
type faultRun struct {
	*fixture
	disk   *disk
	server *replicatest.Server
	writer *lab
	cancel context.CancelFunc
	// reopen, if set, opens the clone as a kill has left it. late, if set, applies a request that is still in transit.
	reopen func() *lab
	late   func()
	// mayFlag is set if the client may take the server out of service.
	mayFlag bool
}

func (r *faultRun) kill() {
	r.reopen = r.writer.copyDisk()
	r.cancel()
}

func halve(request transport.Request) transport.Request {
	if request.Operation == transport.OperationAppend {
		request.Data = request.Data[:len(request.Data)/2]
	}
	return request
}

// faults each return the error that the client gets for a request.
var faults = map[string]func(r *faultRun, request transport.Request, apply applyFunc) error{
	"lost request": func(*faultRun, transport.Request, applyFunc) error { return errReset },
	"lost reply": func(_ *faultRun, request transport.Request, apply applyFunc) error {
		_, err := loseReply(request, apply)
		return err
	},
	"late request": func(r *faultRun, request transport.Request, apply applyFunc) error {
		request.Data = slices.Clone(request.Data)
		r.late = func() { _, _ = apply(request) }
		return errReset
	},
	"late second half": func(r *faultRun, request transport.Request, apply applyFunc) error {
		if request.Operation == transport.OperationAppend {
			_, _ = r.disk.applyUnsynced(halve(request), apply)
			request.Data = slices.Clone(request.Data[len(request.Data)/2:])
			r.late = func() { _, _ = r.disk.applyUnsynced(request, apply) }
		}
		return errReset
	},
	"failed fsync": func(r *faultRun, request transport.Request, apply applyFunc) error {
		if _, _ = r.disk.applyUnsynced(request, apply); !request.Operation.IsWrite() {
			return errReset
		}
		r.mayFlag = true
		return transport.ErrSyncFailed
	},
	// The writeback fails, and only a handle whose reply is lost sees the error.
	"unreported failed fsync": func(r *faultRun, request transport.Request, apply applyFunc) error {
		_, _ = r.disk.applyUnsynced(request, apply)
		return errReset
	},
	"power loss": func(r *faultRun, request transport.Request, apply applyFunc) error {
		_, _ = r.disk.applyUnsynced(request, apply)
		r.disk.evict(true)
		r.server.IsDown.Store(true)
		time.AfterFunc(100*time.Millisecond, func() { r.server.IsDown.Store(false) })
		return errReset
	},
	"server death": func(r *faultRun, request transport.Request, apply applyFunc) error {
		_, _ = r.disk.applyUnsynced(request, apply)
		r.server.IsDown.Store(true)
		return errReset
	},
	"kill": func(r *faultRun, request transport.Request, apply applyFunc) error {
		_, _ = apply(request)
		r.kill()
		return errReset
	},
	"kill within the request": func(r *faultRun, request transport.Request, apply applyFunc) error {
		_, _ = r.disk.applyUnsynced(halve(request), apply)
		r.kill()
		return errReset
	},
	"kill and failed fsync": func(r *faultRun, request transport.Request, apply applyFunc) error {
		_, _ = r.disk.applyUnsynced(request, apply)
		r.kill()
		return errReset
	},
}

// faultScenarios each prepare a push, and return its heads.
var faultScenarios = map[string]func(*lab) []backend.Head{
	"first push": func(writer *lab) []backend.Head { return []backend.Head{writer.commit("first")} },
	"own branch": func(writer *lab) []backend.Head {
		writer.save("first")
		return []backend.Head{writer.commit("second")}
	},
	"parts and a tag": func(writer *lab) []backend.Head {
		writer.config.Environment.Sizes.Part = 5000
		head := writer.commitValues("first", 4, 2000)
		return []backend.Head{head, rename(head, tagRef)}
	},
	"after an outage": func(writer *lab) []backend.Head {
		writer.save("first")
		writer.pushWithout(len(writer.f.Servers)-1, map[int]backend.PushStatus{1: backend.Unknown, 2: backend.Partial}[len(writer.f.Servers)], writer.commit("second"))
		return []backend.Head{writer.commit("third")}
	},
}

var testsAllFaults = flag.Bool("all-faults", false, "run every case of TestEveryFaultAtEveryRequest, instead of one scenario and an eighth of the others")

// TestEveryFaultAtEveryRequest checks that no server ever has a head without its closure, that a verdict holds after every volatile byte
// has gone, and that the next push is saved.
func TestEveryFaultAtEveryRequest(t *testing.T) {
	t.Parallel()
	for scenarioName, prepare := range faultScenarios {
		for _, layout := range [][2]int{{1, 0}, {2, 0}, {2, 1}} {
			serverCount, faultyIndex := layout[0], layout[1]
			t.Run(fmt.Sprintf("%s, server %d of %d", scenarioName, faultyIndex, serverCount), func(t *testing.T) {
				t.Parallel()
				requests := map[string]transport.Request{}
				runSimulated(t, serverCount, func(t *testing.T, f *fixture) {
					writer, namer := f.newLab(), &requestNamer{counts: map[string]int{}}
					heads := prepare(writer)
					f.Servers[faultyIndex].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
						name := namer.nameRequest(request)
						namer.mutex.Lock()
						requests[name] = request
						namer.mutex.Unlock()
						return apply(request)
					})
					writer.expectPush(backend.Saved, heads...)
				})
				for _, requestName := range slices.Sorted(maps.Keys(requests)) {
					for _, faultName := range slices.Sorted(maps.Keys(faults)) {
						isSampled := *testsAllFaults || scenarioName == "own branch" && serverCount == 2 || codec.ComputeDigest([]byte(t.Name() + faultName + requestName))[0] < 32
						if !isSampled || !isDistinctFault(requests[requestName], faultName) {
							continue
						}
						t.Run(faultName+" at "+requestName, func(t *testing.T) {
							runSimulated(t, serverCount, func(t *testing.T, f *fixture) { runWithFault(f, prepare, faultyIndex, requestName, faultName) })
						})
					}
				}
			})
		}
	}
}

// isDistinctFault reports whether a fault has an effect on request that no other one has.
func isDistinctFault(request transport.Request, faultName string) bool {
	switch request.Operation {
	case transport.OperationAppend:
		return true
	case transport.OperationRead, transport.OperationStat, transport.OperationList:
		return faultName == "server death" || faultName == "lost request"
	}
	return slices.Contains([]string{"server death", "lost request", "lost reply", "late request", "kill"}, faultName)
}

func runWithFault(f *fixture, prepare func(*lab) []backend.Head, faultyIndex int, requestName, faultName string) {
	t, server := f.t, f.Servers[faultyIndex]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r := &faultRun{fixture: f, disk: &disk{root: server.Root}, server: server, writer: f.newLab(), cancel: cancel}
	heads, namer := prepare(r.writer), &requestNamer{counts: map[string]int{}}
	server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
		switch {
		case server.IsDown.Load():
			return transport.Reply{}, errReset
		case namer.nameRequest(request) == requestName:
			return transport.Reply{}, faults[faultName](r, request, apply)
		case request.IsUnsynced:
			return r.disk.applyUnsynced(request, apply)
		}
		return apply(request)
	})
	result, _, err := r.writer.run(ctx, newRequest(heads...))
	time.Sleep(time.Second)
	if r.reopen != nil {
		sizes := r.writer.config.Environment.Sizes
		r.writer = r.reopen()
		r.writer.config.Environment.Sizes = sizes
	} else if err != nil && !r.mayFlag && !server.IsDown.Load() {
		t.Fatalf("the push has returned %q and %v after one transient fault", result.Status, err)
	}
	server.SetHook(nil)
	server.IsDown.Store(false)

	// The repeated push can still read the volatile bytes.
	repeated, _, repeatedErr := r.writer.run(t.Context(), newRequest(heads...))
	if r.late != nil {
		r.late()
	}
	r.disk.evict(false)
	if repeatedErr != nil && !r.mayFlag {
		t.Fatalf("the repeated push has returned %q and %v", repeated.Status, repeatedErr)
	}
	for index, url := range f.URLs {
		for _, err := range []error{err, repeatedErr} {
			partial, isPartial := errors.AsType[*bkv.PartialError](err)
			if actual := f.readHead(index, mainRef); actual != heads[0].Commit && (err == nil || isPartial && partial.CompletedURL == url) {
				t.Fatalf("server %d has the head %s after a push with the error %v, expected %s", index, actual, err, heads[0].Commit)
			}
		}
		f.readHead(index, tagRef)
	}
	if repeatedErr == nil {
		f.expectHeads(heads...)
		f.expectHeads(r.writer.save("last"))
	}
}

// The entry of a killed writer is readable, and is lost after another clone has built on it.
func TestFailedSyncOfAKilledWriterLeavesALaterPushSaved(t *testing.T) {
	runOnServers(t, 1, func(t *testing.T, f *fixture) {
		writer, volatile := f.newLab(), &disk{root: f.Servers[0].Root}
		writer.save("first")
		killedHead := writer.commit("killed")
		other := writer.copyDisk()()
		other.config.Name = "other"
		ctx, cancel := context.WithCancel(t.Context())
		f.failOnce(0, isEntry, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			cancel()
			return volatile.applyUnsynced(request, apply)
		})
		result, _, _ := writer.run(ctx, newRequest(killedHead))
		expectEqual(t, "the status of the killed push", result.Status, backend.Unknown)
		f.expectHeads(killedHead)
		head := other.save("later")
		volatile.evict(false)
		f.expectHeads(head)
		f.expectHeads(other.save("last"))
	})
}

// An append is whole without a reply, and only its own late fsync sees the writeback error.
func TestLateSyncOfAnInterruptedAppendHidesNoError(t *testing.T) {
	runOnServers(t, 1, func(t *testing.T, f *fixture) {
		writer, volatile := f.newLab(), &disk{root: f.Servers[0].Root}
		writer.save("first")
		isInterrupted := false
		f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if !isDataAppend(request) {
				return apply(request)
			} else if !request.SyncsEachHandle {
				t.Error("an append to a pack may be synced by a later handle")
			}
			// Every further append to that pack would be acknowledged, and lost.
			reply, err := volatile.applyUnsynced(request, apply)
			if !isInterrupted {
				isInterrupted, err = true, errReset
			}
			return reply, err
		})
		head := writer.save("second")
		volatile.evict(false)
		f.expectHeads(head)
	})
}

// A push is paused within its append, and is rolled back. That truncate arrives after a restore has removed the seal, and the push has ended.
func TestTruncateFromBeforeARestoreCutsNoPush(t *testing.T) {
	runOnServers(t, 1, func(t *testing.T, f *fixture) {
		writer, server := f.newLab(), f.Servers[0]
		writer.save("first")
		var applyTruncate func() error
		f.failOnce(0, isDataAppend, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			_, _ = apply(halve(request))
			backup := server.Backup()
			applyTruncate = func() error {
				_, err := apply(transport.Request{Operation: replicatest.OperationTruncate, Path: request.Path, Offset: request.Offset})
				return err
			}
			server.Restore(backup)
			f.returnToService()
			request.Data = request.Data[len(request.Data)/2:]
			return apply(request)
		})
		head := writer.save("second")
		expectEqual(t, "the failure of the late truncate", errors.Is(applyTruncate(), os.ErrNotExist), true)
		f.expectHeads(head)
	})
}

func TestUnannouncedRestoreIsNeverReportedAsSaved(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				writer, other := f.newLab(), f.newLab()
				other.expectPush(backend.Saved, rename(other.commit("first"), "heads/other"))
				backup := f.Servers[index].Backup()
				writer.save("lost")
				f.Servers[index].RollBack(backup)
				other.expectPush(backend.Partial, rename(other.commit("second"), "heads/other"))
				writer.expectPush(backend.Partial, writer.commit("later"))
			})
		})
	}
}

func TestUploadThatVanishesBeforeItsEntryIsNotSaved(t *testing.T) {
	for _, refCount := range []int{1, 2} {
		for _, partSize := range []int{0, 3000} {
			t.Run(fmt.Sprint(refCount, " refs, parts of ", partSize), func(t *testing.T) {
				runOnServers(t, 2, func(t *testing.T, f *fixture) {
					writer := f.newLab()
					writer.config.Environment.Sizes.Part = partSize
					head := writer.commit("first")
					f.failOnce(1, isEntry, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
						MustSucceed(os.Remove(f.listPackFiles(1, "*.data")[0]))
						return apply(request)
					})
					writer.expectPush(backend.Partial, []backend.Head{head, rename(head, "heads/other")}[:refCount]...)
				})
			})
		}
	}
}

func TestReadableButUnacknowledgedUploadIsWrittenAgain(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer, volatile := f.newLab(), &disk{root: f.Servers[1].Root}
		request := newRequest(writer.commit("first"))
		request.IsUploadOnly = true
		f.failOnce(1, isDataAppend, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			_, _ = volatile.applyUnsynced(request, apply)
			f.Servers[1].IsDown.Store(true)
			return transport.Reply{}, errReset
		})
		result, _, _ := writer.run(t.Context(), request)
		expectEqual(t, "the servers of the upload", result.Uploads[0].Servers, [2]bool{true, false})
		f.Servers[1].IsDown.Store(false)
		head := writer.save("second")
		volatile.evict(false)
		f.expectHeads(head)
	})
}

func TestSecondServerGetsNoEntryThatTheFirstHasRefused(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer, rival := f.newLab(), f.newLab()
		rival.config.URLs = f.URLs[:1]
		f.failOnce(0, isEntry, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			rival.expectPush(backend.Partial, rival.commit("rival"))
			return apply(request)
		})
		writer.expectPush(backend.Refused, writer.commit("writer"))
		expectEqual(t, "the moves of the second server", len(f.listMoves(1, mainRef)), 0)
	})
}

// Without room for the seal, the rollback is left to maintenance, since no push may spend the reserve.
func TestFullDiskIsRolledBack(t *testing.T) {
	for _, hasRoomForSeal := range []bool{true, false} {
		t.Run(fmt.Sprint("hasRoomForSeal=", hasRoomForSeal), func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				writer := f.newLab()
				writer.save("first")
				path := f.listPackFiles(0, "*.data")[0]
				size, head := MustReturn(os.Stat(path)).Size(), writer.commit("second")
				f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					_, err := os.Stat(f.Servers[0].GetPath("reserve"))
					if isDataAppend(request) {
						_, _ = apply(halve(request))
					} else if hasRoomForSeal || err != nil || request.Operation != replicatest.OperationReplace {
						return apply(request)
					}
					return transport.Reply{}, transport.ErrNoSpace
				})
				writer.expectPush(backend.Partial, head)
				MustReturn(os.Stat(f.Servers[0].GetPath("reserve")))
				if !hasRoomForSeal {
					config := writer.config
					config.Environment.LockTimeout = time.Second
					time.Sleep(2 * time.Second)
					session := MustReturn(replica.Open(config))
					defer session.Close()
					_, _ = heal.New(session).RunStep(t.Context(), backend.Step{Kind: backend.StepComplete}) // its copy may meet the full disk too
				}
				expectEqual(t, "the size of the pack", MustReturn(os.Stat(path)).Size(), size)
				f.Servers[0].SetHook(nil)
				writer.expectPush(backend.Saved, head)
				f.expectHeads(head)
			})
		})
	}
}
