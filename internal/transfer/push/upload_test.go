package push_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/fetch"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/tree"
)

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	MustReturn(rand.NewChaCha8([32]byte{seed}).Read(data))
	return data
}

// commitValue sets key on main, or deletes it if value is nil.
func (l *lab) commitValue(key string, value []byte) backend.Head {
	if value == nil {
		MustSucceed(l.Delete(l.f.t.Context(), key))
	} else {
		MustSucceed(l.PutBytes(l.f.t.Context(), key, value))
	}
	return backend.Head{Name: mainRef, Commit: MustReturn(l.Commit(l.f.t.Context(), key))}
}

// corruptCopies changes one byte of each copy of content on the server at index.
func (f *fixture) corruptCopies(index int, content []byte) {
	f.t.Helper()
	paths := slices.DeleteFunc(f.listPackFiles(index, "*"), func(path string) bool { return !bytes.Contains(MustReturn(os.ReadFile(path)), content) })
	if len(paths) == 0 {
		f.t.Fatalf("server %d has no copy to corrupt", index)
	}
	for _, path := range paths {
		EditFile(path, func(data []byte) []byte {
			return bytes.ReplaceAll(data, content, append([]byte{^content[0]}, content[1:]...))
		})
	}
}

// expectValue checks that a lazy clone of each server alone reads value at head.
func (f *fixture) expectValue(head backend.Head, key string, value []byte) {
	f.t.Helper()
	for index, url := range f.URLs {
		reader := f.newLab()
		reader.config.URLs, reader.config.AllowPartial = []string{url}, true
		session := MustReturn(replica.Open(reader.config))
		reader.config.Local.IsLazy = true
		downloader := fetch.NewClient(session).NewDownloader(reader.config.Local.Store)
		err := downloadValue(f.t.Context(), reader, downloader, head, key, value)
		if session.Close(); err != nil {
			f.t.Fatalf("read %q from server %d: %v", key, index, err)
		}
	}
}

// downloadValue downloads and verifies every object of the value of key.
func downloadValue(ctx context.Context, reader *lab, downloader backend.Downloader, head backend.Head, key string, expected []byte) error {
	source := downloadingReader{reader.config.Local.Store, downloader}
	commit, err := object.ReadCommit(ctx, source, head.Commit)
	if err != nil {
		return err
	}
	refs, err := tree.GetInTrees(ctx, source, []object.Hash{commit.Tree}, []byte(key))
	if err != nil {
		return err
	}
	hashes, err := objectwalk.AppendValueObjects(ctx, source, nil, object.Reference{Hash: refs[0].Hash, Kind: refs[0].GetKind()})
	if err == nil && refs[0].Size != int64(len(expected)) {
		err = fmt.Errorf("the value has %d bytes, expected %d", refs[0].Size, len(expected))
	}
	return cmp.Or(err, downloader.Prefetch(ctx, hashes))
}

type downloadingReader struct {
	backend.Store
	downloader backend.Downloader
}

func (r downloadingReader) Prefetch(ctx context.Context, hashes []object.Hash) error {
	return r.downloader.Prefetch(ctx, hashes)
}

func (r downloadingReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if err := r.Prefetch(ctx, []object.Hash{hash}); err != nil {
		return 0, nil, err
	}
	return r.Store.Read(ctx, hash)
}

func TestLargeUploadHasPartsInPacksOfTheirOwn(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.config.Environment.Sizes.Part = 500 // ten links
		var transferredBytes, plannedBytes atomic.Int64
		writer.config.Environment.OnProgress = func(transferred, planned int64) {
			transferredBytes.Add(transferred)
			plannedBytes.Add(planned)
		}
		for index := range 8 {
			writer.commitValues(fmt.Sprint(index), 15, 400)
		}
		head := writer.commit("last")
		counters := writer.expectPush(backend.Saved, head)
		f.expectHeads(head)
		expectEqual(t, "the final progress", transferredBytes.Load(), plannedBytes.Load())
		expectAtMost(t, "the size of the records", counters.DataBytes, transferredBytes.Load())
		address := f.listMoves(0, mainRef)[0].Slice
		expectAtMost(t, "the links of the last slice", len(MustReturn(slice.DecodeHeader(address, f.readSlice(0, address))).Links), 20)
		expectEqual(t, "the number of locks", len(MustReturn(os.ReadDir(f.Servers[0].GetPath("locks")))), 1)
		reader := f.newLab()
		session := MustReturn(replica.Open(reader.config))
		defer session.Close()
		expectEqual(t, "the fetched head", MustReturn(fetch.NewClient(session).Fetch(t.Context(), backend.Patterns{mainRef}, nil)).GetRef(mainRef).Head, head.Commit)
	})
}

// killAfter runs a push until the first server has received byteCount bytes, and returns the clone as that kill leaves it.
func (l *lab) killAfter(byteCount int64, heads ...backend.Head) *lab {
	ctx, cancel := context.WithCancel(l.f.t.Context())
	defer cancel()
	var reopen func() *lab
	l.f.failOnce(0, func(request transport.Request) bool {
		byteCount -= int64(len(request.Data))
		return byteCount < 0
	}, func(transport.Request, applyFunc) (transport.Reply, error) {
		reopen = l.copyDisk()
		cancel()
		return transport.Reply{}, errReset
	})
	_, _, _ = l.run(ctx, newRequest(heads...))
	reopened := reopen()
	reopened.config.Environment = l.config.Environment
	return reopened
}

func TestKilledUploadResumesWithoutItsCorruptParts(t *testing.T) {
	const size = 4_000_000
	for name, corruptIndexes := range map[string][]int{"intact": nil, "corrupt on one server": {1}, "corrupt on both": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				writer, value := f.newLab(), generateBytes(1, size)
				writer.config.Environment.Sizes.Part = 100_000
				writer = writer.killAfter(size*3/4, writer.commitValue("large", value))
				for _, index := range corruptIndexes {
					f.corruptCopies(index, value[5000:5032])
				}
				head := writer.commit("after the kill")
				expectAtMost(t, "the second upload", writer.expectPush(backend.Saved, head).DataBytes, 2*size*6/10)
				f.expectHeads(head)
			})
		})
	}
}

func TestPushEndsOnConnectionsShorterThanAnObject(t *testing.T) {
	for name, lostReplyInterval := range map[string]int64{"whole replies": 1 << 30, "one reply in four is lost": 4} {
		t.Run(name, func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				const maxLength = 30_000
				var writeCount atomic.Int64
				f.Servers[1].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					isReplace := request.Operation == replicatest.OperationReplace
					if len(request.Data) <= maxLength && (!isReplace || writeCount.Add(1)%lostReplyInterval != 0) {
						return apply(request)
					} else if isReplace && len(request.Data) > maxLength {
						return transport.Reply{}, errReset
					}
					request.Data = request.Data[:min(len(request.Data), maxLength)]
					return loseReply(request, apply)
				})
				writer, value := f.newLab(), generateBytes(1, 250_000)
				head := writer.commitValue("table", value)
				writer.expectPush(backend.Saved, head)
				f.expectHeads(head)
				f.expectValue(head, "table", value)

				// A catch-up on that link copies fragments too.
				writer.pushWithout(1, backend.Partial, writer.commitValue("second", generateBytes(2, 250_000)))
				f.expectHeads(writer.save("third"))
			})
		})
	}
}

func TestServerThatStallsInALargeUploadGetsItsPartsAfterwards(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.config.Environment.Sizes.Part = 50_000
		writer.config.Environment.IsSerial = func(string) bool { return true }
		head, end := writer.commitValues("large", 100, 10_000), time.Now().Add(4800*time.Millisecond)
		var isStalling, isOnOther atomic.Bool
		f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if (isDataAppend(request) || isStalling.Load()) && time.Now().Before(end) {
				isStalling.Store(true)
				time.Sleep(time.Until(end))
				isOnOther.Store(len(f.listMoves(1, mainRef)) == 1)
			}
			return apply(request)
		})
		writer.expectPush(backend.Saved, head)
		expectEqual(t, "the other server's commit during the stall", isOnOther.Load(), true)
		f.expectHeads(head)
	})
}

// changes each return a value that shares bytes with that of the key "old".
var changes = map[string]struct {
	oldSize int
	commit  func(writer *lab, old []byte) (key string, value []byte)
}{
	"unchanged chunks": {2_000_000, func(_ *lab, old []byte) (string, []byte) { return "old", append(old, "line"...) }},
	"delta":            {200_000, func(_ *lab, old []byte) (string, []byte) { return "old", append(old, "line"...) }},
	"copy":             {200_000, func(_ *lab, old []byte) (string, []byte) { return "copy", old }},
	"revert": {200_000, func(writer *lab, old []byte) (string, []byte) {
		writer.expectPush(backend.Saved, writer.commitValue("old", nil))
		return "old", old
	}},
}

func TestPushSendsOrReadsBackEveryByteOfAChangedValue(t *testing.T) {
	for name, change := range changes {
		for _, fault := range []string{"none", "before the push", "between a partial push and its repetition", "between an upload and its push"} {
			t.Run(name+", corruption: "+fault, func(t *testing.T) {
				runOnServers(t, 2, func(t *testing.T, f *fixture) {
					writer, old := f.newLab(), generateBytes(1, change.oldSize)
					writer.expectPush(backend.Saved, writer.commitValue("old", old))
					key, value := change.commit(writer, old)
					head := writer.commitValue(key, value)
					switch request := newRequest(head); fault {
					case "between a partial push and its repetition":
						writer.pushWithout(1, backend.Partial, head)
					case "between an upload and its push":
						request.IsUploadOnly = true
						_, _, err := writer.run(t.Context(), request)
						MustSucceed(err)
					}
					if fault != "none" {
						f.corruptCopies(1, old[5000:5032])
					}
					var sentBytes atomic.Int64
					f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
						sentBytes.Add(int64(len(request.Data)))
						return apply(request)
					})
					writer.expectPush(backend.Saved, head)
					if f.expectValue(head, key, value); fault == "none" {
						expectAtMost(t, "the upload", sentBytes.Load(), int64(change.oldSize/10))
						f.expectHeads(head)
					}
				})
			})
		}
	}
}

func TestFirstSavedPushReadsBackWhatEarlierOnesHaveUploaded(t *testing.T) {
	for _, isPartial := range []bool{false, true} {
		for _, corruptIndexes := range [][]int{{0}, {0, 1}} {
			t.Run(fmt.Sprint("partial ", isPartial, ", corrupt on ", corruptIndexes), func(t *testing.T) {
				runOnServers(t, 2, func(t *testing.T, f *fixture) {
					writer, value := f.newLab(), generateBytes(1, 10_000)
					writer.save("first")
					failingIndex := map[bool]int{false: 0, true: 1}[isPartial]
					ctx, cancel := context.WithCancel(t.Context())
					f.failOnce(failingIndex, isEntry, func(transport.Request, applyFunc) (transport.Reply, error) {
						if f.Servers[1].IsDown.Store(true); !isPartial {
							cancel()
						}
						return transport.Reply{}, errReset
					})
					_, _, err := writer.run(ctx, newRequest(writer.commitValue("key", value)))
					expectEqual(t, "the partial result", errors.Is(err, bkv.ErrPartial), isPartial)
					f.Servers[1].IsDown.Store(false)
					for _, index := range corruptIndexes {
						f.corruptCopies(index, value[5000:5032])
					}
					f.expectValue(writer.save("last"), "key", value)
					cancel()
				})
			})
		}
	}
}

func TestPushReadsBackAnUploadOfWhichItSavesOnlyOneCommit(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer, sharedValue, laterValue := f.newLab(), generateBytes(1, 10_000), generateBytes(2, 10_000)
		writer.save("first")
		side := rename(writer.commitValue("shared", sharedValue), "heads/side")
		head := writer.commitValue("later", laterValue)
		writer.pushWithout(1, backend.Partial, head)
		f.corruptCopies(0, sharedValue[5000:5032])
		writer.expectPush(backend.Saved, side)
		f.expectValue(side, "shared", sharedValue)
		expectEqual(t, "the bytes of a repetition", writer.expectPush(backend.UpToDate, side).DataBytes, 0)
		f.corruptCopies(0, laterValue[5000:5032])
		writer.expectPush(backend.Saved, head)
		f.expectValue(head, "later", laterValue)
	})
}

func TestPushEndsAlthoughEveryProcessIsShorterThanItsReadBack(t *testing.T) {
	const size = 8_000_000
	for _, isAppend := range []bool{false, true} {
		t.Run(fmt.Sprint("append ", isAppend), func(t *testing.T) {
			runOnServers(t, 1, func(t *testing.T, f *fixture) {
				writer, value := f.newLab(), generateBytes(1, size)
				writer.config.Environment.Sizes.Part = 200_000
				head := writer.commitValue("log", value)
				if isAppend {
					writer.expectPush(backend.Saved, head)
					head = writer.commitValue("log", append(value, "line"...))
				}
				err := errReset
				for attemptCount := 0; err != nil && attemptCount < 12; attemptCount++ {
					ctx, cancel := context.WithCancel(t.Context())
					var byteCount atomic.Int64
					f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
						reply, err := apply(request)
						if byteCount.Add(int64(len(request.Data)+len(reply.Data))) > size*6/10 {
							cancel()
						}
						return reply, err
					})
					_, _, err = writer.run(ctx, newRequest(head))
					cancel()
				}
				MustSucceed(err)
				f.expectHeads(head)
			})
		})
	}
}

func TestLongCatchUpDoesNotDelayTheOtherServer(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		author := f.newLab()
		author.config.Environment.Sizes.Part = 10_000
		author.save("first")
		author.pushWithout(0, backend.Partial, author.commitValues("missed", 400, 10_000))
		writer := author.copyDisk()()
		writer.config.Name = "other"
		head, start := writer.commit("small"), time.Now()
		var slowLink sync.Mutex
		var busyUntil time.Time
		f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if request.Operation == replicatest.OperationReplace {
				slowLink.Lock()
				busyUntil = start.Add(max(busyUntil.Sub(start), time.Since(start)) + 500*time.Millisecond)
				delay := time.Until(busyUntil)
				slowLink.Unlock()
				time.Sleep(delay)
			}
			return apply(request)
		})
		var moveCount atomic.Int64
		time.AfterFunc(10*time.Second, func() { moveCount.Store(int64(len(f.listMoves(1, mainRef)))) })
		if writer.expectPush(backend.Partial, head); time.Since(start) > 90*time.Second {
			t.Errorf("the push has taken %s of the copy's 200 s, expected at most 90 s", time.Since(start))
		}
		f.Servers[0].SetHook(nil)
		writer.expectPush(backend.Saved, head)
		f.expectHeads(head)
		expectEqual(t, "the moves of the healthy server after 10 s", moveCount.Load(), 3)
	})
}
