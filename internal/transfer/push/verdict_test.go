package push_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// corruptLastUpload changes one byte in the slice of the last move of main on the server at index.
func (f *fixture) corruptLastUpload(index int) {
	moves := f.listMoves(index, mainRef)
	f.corruptUpload(index, moves[len(moves)-1].Slice)
}

func (f *fixture) corruptUpload(index int, address slice.Address) {
	intact := slices.Clone(f.readSlice(index, address))
	corrupt := slices.Clone(intact)
	corrupt[len(corrupt)/2]++
	for _, path := range f.listPackFiles(index, address.Pack.String()+".*") {
		MustSucceed(os.WriteFile(path, bytes.ReplaceAll(MustReturn(os.ReadFile(path)), intact, corrupt), 0o666))
	}
}

// unsyncedFiles is the files of a clone, of which losePower empties those whose last write was not durable.
type unsyncedFiles struct {
	backend.Files
	isUnsynced map[string]bool
}

func (u unsyncedFiles) WriteFile(name string, data []byte, isDurable bool) error {
	u.isUnsynced[name] = !isDurable
	return u.Files.WriteFile(name, data, isDurable)
}

func (u unsyncedFiles) losePower() {
	for name, isUnsynced := range u.isUnsynced {
		if isUnsynced {
			MustSucceed(u.Files.WriteFile(name, nil, true))
		}
	}
}

func TestPushReadsBackAPartialOneAfterThePowerLossOfItsClone(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		files := unsyncedFiles{writer.config.Files, map[string]bool{}}
		writer.config.Files = files
		writer.save("first")
		head := writer.commit("partial")
		writer.pushWithout(1, backend.Partial, head)
		files.losePower()
		f.corruptLastUpload(0)
		writer.expectPush(backend.Saved, head)
		f.expectHeads(head)
	})
}

func TestResetKeepsASavedCommitAfterThePowerLossOfItsClone(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		MustSucceed(writer.AddRemote(t.Context(), "origin", f.URLs...))
		files := unsyncedFiles{writer.config.Files, map[string]bool{}}
		writer.config.Files = files
		writer.save("first")
		writer.save("secret")
		files.losePower()
		if _, err := writer.ResetTo(t.Context(), "HEAD~1", bkv.ResetOptions{}); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("the reset has returned %v, expected ErrInvalid", err)
		}
	})
}

func TestPushOfAnotherLabsPartialHeadReplacesItsCorruptCopy(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		author := f.newLab()
		author.save("first")
		head := author.commit("partial")
		other := author.copyDisk()() // it has the commit, and no upload of it
		author.pushWithout(1, backend.Partial, head)
		f.corruptLastUpload(0)
		other.expectPush(backend.Saved, head)
		f.expectHeads(head)
	})
}

func TestRepeatedPushOfATagNoticesThatItsEntryIsLost(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		tag := rename(writer.save("first"), tagRef)
		writer.expectPush(backend.Saved, tag)
		writer.save("later")
		digest := commitlog.GetRefID(tagRef).Digest.String()
		EditFile(f.Servers[1].GetPath("tags/"+digest[:2]+"/"+digest), func(record []byte) []byte { return make([]byte, len(record)) })
		writer.expectPush(backend.Partial, tag)
	})
}

func TestServerThatFailsAfterShowingADivergedHeadRefusesThePush(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		other := writer.copyDisk()()
		other.pushWithout(0, backend.Partial, other.commit("other"))
		f.Servers[1].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if isDataAppend(request) {
				time.Sleep(time.Second) // the record is read first
				return transport.Reply{}, transport.ErrNoSpace
			}
			return apply(request)
		})
		head := writer.commit("second")
		writer.expectPush(backend.Refused, head)
		writer.expectPush(backend.Refused, head) // The repetition starts with the stored state of the failed upload.
	})
}

func TestRepeatedPushToASplitBranchIsPartial(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		other, head := writer.copyDisk()(), writer.commit("second")
		writer.pushWithout(1, backend.Partial, head)
		other.pushWithout(0, backend.Partial, other.commit("other"))
		writer.expectPush(backend.Partial, head)
	})
}

func TestRepeatedPushOfARevisionSucceedsAfterAnotherLabHasBuiltOnIt(t *testing.T) {
	var isDown atomic.Bool
	servers := StartLocal(t, 2)
	lab, options := servers.WithAppendHook(1, func(string, []byte) error {
		if isDown.Load() {
			return transport.ErrRejected
		}
		return nil
	}).CloneFrom(), bkv.PushOptions{Branches: []string{"HEAD:main"}}
	SaveNewCommit(t, lab, "first")
	CommitKey(t, lab, "run", "1")
	isDown.Store(true)
	if _, err := lab.Push(t.Context(), options); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("the first push has returned %v, expected ErrPartial", err)
	}
	isDown.Store(false)
	SaveNewCommit(t, servers.CloneFrom(), "other")
	if _, err := lab.Push(t.Context(), options); err != nil {
		t.Errorf("the repeated push has returned %v, expected nil", err)
	}
	if _, err := lab.Push(t.Context(), bkv.PushOptions{Branches: []string{"HEAD~1:main"}}); !errors.Is(err, bkv.ErrRefused) {
		t.Errorf("the push of an older commit has returned %v, expected ErrRefused", err)
	}
}

func TestRefusalAdvisesAPullOfTheRefusedBranch(t *testing.T) {
	runOnServers(t, 1, func(t *testing.T, f *fixture) {
		const name = "heads/approved;1"
		first, second := f.newLab(), f.newLab()
		first.expectPush(backend.Saved, rename(first.commit("first"), name))
		if _, _, err := second.run(t.Context(), newRequest(rename(second.commit("second"), name))); !strings.Contains(fmt.Sprint(err), "`bkv pull origin 'approved;1'`") {
			t.Errorf("the push has returned %v, expected the advice to pull that branch", err)
		}
	})
}

func TestPartialFetchDoesNotRefuseATagThatACompleteOneReplaces(t *testing.T) {
	servers := StartLocal(t, 2)
	var isDown atomic.Bool
	first := servers.CloneFrom()
	second := servers.WithReadHook(1, func(string) error {
		if isDown.Load() {
			return transport.ErrRejected
		}
		return nil
	}).CloneFrom()
	for index, lab := range []*bkv.Repository{first, second} {
		CommitKey(t, lab, "key", fmt.Sprint(index))
		MustReturn(lab.CreateTag(t.Context(), "release", "HEAD"))
	}
	MustReturn(first.Push(t.Context(), bkv.PushOptions{Tags: true}))
	isDown.Store(true)
	if _, err := second.Fetch(t.Context(), bkv.FetchOptions{Tags: true}); errors.Is(err, bkv.ErrRefused) {
		t.Errorf("the fetch has returned %v, expected no refusal", err)
	}
}

// The fsync of a killed push has failed, so a later barrier has not synced its entry, and a power loss zeroes it.
func TestReaderDoesNotKeepAnUnconfirmedEntryThatPrecedesItsBarrier(t *testing.T) {
	runOnServers(t, 1, func(t *testing.T, f *fixture) {
		writer, ref := f.newLab(), commitlog.GetRefID(mainRef)
		writer.save("first")
		var entry []byte
		f.failOnce(0, isEntry, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			entry = request.Data
			_, _ = apply(request)
			return transport.Reply{}, transport.ErrRejected
		})
		head := writer.commit("killed")
		_, _, _ = writer.run(t.Context(), newRequest(head))
		session := f.NewClone().Open()
		read := func(takesBase bool) (record replica.Record) {
			_ = session.RunOperation(t.Context(), func(ctx context.Context) error {
				return session.Refresh(ctx, func(ctx context.Context, m *replica.Member) (err error) {
					if takesBase {
						record, err = m.TakeBase(ctx, ref, false)
					} else if record, err = m.ReadRecord(ctx, ref); err != nil {
						record = replica.Record{}
					}
					return err
				})
			})
			return record
		}
		expectEqual(t, "the head at the barrier", read(true).GetMove().Head, head.Commit)
		EditFile(f.Servers[0].GetPath("heads/"+ref.Digest.String()[:2]+"/"+ref.Digest.String()), func(record []byte) []byte {
			return bytes.Replace(record, entry, make([]byte, len(entry)), 1)
		})
		if read(false).GetMove().Head == head.Commit {
			t.Error("the reader has returned a head that the server lacks")
		}
	})
}

// Both servers stop answering at a request of the push. Without a pipeline, an entry gets five attempts of half the retry timeout.
func TestPushToSilentServersWaitsForNoFurtherRequestAfterATimeout(t *testing.T) {
	for name, test := range map[string]struct {
		valueCount    int
		isLastRequest func(transport.Request) bool
		maxDuration   time.Duration
	}{
		"at the second entry": {1, isEntry, 90 * time.Second},
		"in a large upload":   {40, isDataAppend, 45 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				var isArmed, isSilent atomic.Bool
				machine := servers.WithLinks(NewFastLink(), NewFastLink())
				for index := range servers.URLs {
					machine = machine.WithRequestHook(index, func(ctx context.Context, request transport.Request, send func(transport.Request) error) error {
						if isSilent.CompareAndSwap(false, isArmed.Load() && index == 1 && test.isLastRequest(request)); !isSilent.Load() {
							return send(request)
						}
						<-ctx.Done()
						return ctx.Err()
					})
				}
				machine.Options.Remote.RetryTimeout = 30 * time.Second
				lab := machine.OpenClone(false)
				SaveNewCommit(t, lab, "first")
				CommitRandomValues(t, lab, "second", test.valueCount, 200_000)
				isArmed.Store(true)
				startTime := time.Now()
				if _, err := lab.Push(t.Context(), bkv.PushOptions{}); err == nil {
					t.Error("the push has succeeded")
				}
				expectAtMost(t, "the simulated time of the push", time.Since(startTime), test.maxDuration)
			})
		})
	}
}

// The entry of a third writer has a base before the range that the push reads back.
func TestVoidEntryBesideAnUndecidedOneIsRefused(t *testing.T) {
	runOnServers(t, 1, func(t *testing.T, f *fixture) {
		writer, digest := f.newLab(), commitlog.GetRefID(mainRef).Digest.String()
		writer.save("first")
		rival, path := writer.copyDisk()(), f.Servers[0].GetPath("heads/"+digest[:2]+"/"+digest)
		first := commitlog.Extent{Data: MustReturn(os.ReadFile(path))}.Decode().Accepted[0]
		f.failOnce(0, isEntry, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			EditFile(path, func(record []byte) []byte {
				return append(record, MustReturn(commitlog.EncodeEntry(codec.ID{1}, commitlog.Extent{Data: record}.FindAppend(first.Nonce), first.Payload))...)
			})
			rival.save("rival")
			return apply(request)
		})
		writer.expectPush(backend.Refused, writer.commit("second"))
	})
}

// The first server's entry has no stored result, as after a kill.
func TestPushOfAnUnconfirmedHeadToASplitBranchIsPartial(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		other, head := writer.copyDisk()(), writer.commit("second")
		openKilled := writer.copyDisk()
		writer.pushWithout(1, backend.Partial, head)
		other.pushWithout(0, backend.Partial, other.commit("other"))
		openKilled().expectPush(backend.Partial, head)
		expectEqual(t, "the head of the first server", f.readHead(0, mainRef), head.Commit)
	})
}
