package heal_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// rebuildFrom replaces the remote of f by a successor at the same URLs, which has only what offsite has.
func (f *fixture) rebuildFrom(offsite *fixture) {
	f.T.Helper()
	for index := range f.Servers {
		f.ReplaceDisk(index, "")
	}
	MustSucceed(bkv.InitRemote(f.T.Context(), f.URLs, f.Options.Remote))
	offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
}

// The first command of a clone on the successor must keep each head and tag that the clone has seen on the predecessor.
func TestFetchRestoresEverySeenRefAfterAnyFirstCommandOnARebuiltPair(t *testing.T) {
	fetchWithout := func(index int) func(*lab) {
		return func(l *lab) {
			l.f.Servers[index].IsDown.Store(true)
			defer l.f.Servers[index].IsDown.Store(false)
			_, _ = l.Fetch(l.f.T.Context(), bkv.FetchOptions{}) // It is partial.
		}
	}
	for name, runFirstCommand := range map[string]func(*lab){
		"none":                   func(*lab) {},
		"push":                   func(l *lab) { l.save(1) },
		"push without a commit":  func(l *lab) { l.push(nil) },
		"pull":                   func(l *lab) { MustReturn(l.Pull(l.f.T.Context(), bkv.PullOptions{})) },
		"maintenance":            func(l *lab) { MustReturn(l.PerformMaintenance(l.f.T.Context(), bkv.MaintenanceOptions{})) },
		"status":                 func(l *lab) { _, _ = l.GetRemoteStatus(l.f.T.Context(), bkv.DefaultRemote) },
		"repair":                 func(l *lab) { expectRepair(l.f.T, l.Repository, bkv.RepairOptions{}, nil) },
		"fetch without server 0": fetchWithout(0),
		"fetch without server 1": fetchWithout(1),
	} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main, first, second := f.pushFleet()
				offsite := f.newDestination(1)
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				main.save(1)
				first.save(2)
				f.newLab("lab3").save(1)
				second.save(1)
				MustReturn(second.CreateTag(t.Context(), "v2", "HEAD"))
				MustReturn(second.Push(t.Context(), bkv.PushOptions{Tags: true}))
				MustReturn(main.Fetch(t.Context(), bkv.FetchOptions{}))
				expected := f.ReadHeads(0)

				f.rebuildFrom(offsite)
				runFirstCommand(main)
				MustReturn(main.Fetch(t.Context(), bkv.FetchOptions{}))
				expected["heads/main"] = MustReturn(main.Resolve(t.Context(), "HEAD"))
				for index := range f.Servers {
					if actual := f.ReadHeads(index); !maps.Equal(actual, expected) {
						t.Errorf("server %d has the heads %v, expected %v", index, actual, expected)
					}
				}
				f.expectHealed()
			})
		})
	}
}

// A lab's head was saved on the predecessor after the last copy, so its push is not up to date.
func TestPushWithoutANewCommitRestoresItsHeadAtTheNewURLsOfASuccessor(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		successor := f.newDestination(2)
		f.Options.Remote = getJointOptions(f.Remote, successor.Remote)
		l := f.newLab("main")
		l.save(1)
		f.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		l.save(2)
		MustSucceed(l.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		ExpectPush(t, l.Repository, bkv.PushSaved, nil)
		successor.expectHealed()

		// The predecessor is now another repository, alone or beside a server of the successor.
		l.commit(1, valueSize)
		for _, urls := range [][]string{f.URLs, {f.URLs[0], successor.URLs[1]}, {successor.URLs[0], f.URLs[1]}} {
			expected := f.ReadHeads(0)
			MustSucceed(l.SetRemoteURLs(t.Context(), bkv.DefaultRemote, urls...))
			if _, err := l.Push(t.Context(), bkv.PushOptions{}); err == nil || !maps.Equal(f.ReadHeads(0), expected) || !maps.Equal(f.ReadHeads(1), expected) {
				t.Errorf("a push to %q has returned %v, expected an error and no move on the predecessor", urls, err)
			}
		}
	})
}

// A wrong source or destination is given once. The unrelated clones must accept no pair that is rebuilt from the copy.
func TestCopyOfAnUnrelatedRemoteIsRefusedAndItsClonesAcceptNoSuccessor(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		unrelated, offsite, successor := f.newDestination(2), f.newDestination(1), f.newDestination(2)
		unrelated.expected, unrelated.Options.Remote = map[string]map[string]string{}, getJointOptions(unrelated.Remote, successor.Remote)
		unrelated.newLab("main").save(1)
		stranger := unrelated.newLab("other")
		stranger.save(1)
		heads := f.newLab("main").saveHourly(1)
		f.sendHeartbeat()
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)

		unrelated.copyTo(offsite, bkv.CopyOptions{}, bkv.PushUnknown, bkv.ErrInvalid)
		unrelated.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushUnknown, bkv.ErrInvalid)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushUpToDate, nil)
		f.expectCopy(offsite)
		offsite.expectDates(heads, false)
		offsite.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		MustSucceed(stranger.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		stranger.commit(1, valueSize)
		if _, err := stranger.Push(t.Context(), bkv.PushOptions{}); err == nil {
			t.Error("a clone of the unrelated remote has saved a push on the successor")
		}
	})
}

// Only a complete copy may become a successor, and a command that has not made it one must fail.
func TestReplacementSucceedsOnlyIfTheClonesAcceptTheDestination(t *testing.T) {
	for _, allowsPartial := range []bool{false, true} {
		for serverIndex, name := range []string{"source 0", "source 1", "destination 0", "destination 1"} {
			t.Run(fmt.Sprint(name, " is down, partial reads ", allowsPartial), func(t *testing.T) {
				runOnRemote(t, 2, func(t *testing.T, f *fixture) {
					successor := f.newDestination(2)
					f.Options.Remote = getJointOptions(f.Remote, successor.Remote)
					main, _, _ := f.pushFleet()
					options, server := f.Options.Remote, slices.Concat(f.Servers, successor.Servers)[serverIndex]
					options.AllowPartial = allowsPartial
					server.IsDown.Store(true)
					_, copyErr := bkv.CopyRemote(t.Context(), f.URLs, successor.URLs, bkv.CopyOptions{Replace: true}, options)
					server.IsDown.Store(false)
					MustSucceed(main.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
					if _, err := main.Fetch(t.Context(), bkv.FetchOptions{}); (err == nil) != (copyErr == nil) {
						t.Fatalf("the copy has returned %v, but a fetch from its destination %v", copyErr, err)
					} else if err == nil {
						f.expectCopy(successor)
					}
				})
			})
		}
	}
}

// The feeds are hints, so a replacement must also take the refs that no note names.
func TestReplacementHasTheRefsWhoseNotesAreLost(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		_, first, _ := f.pushFleet()
		successor := f.newDestination(2)
		f.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
		feeds := map[string][]byte{}
		for _, path := range f.listFiles(0, "/feeds/") {
			feeds[path] = MustReturn(os.ReadFile(path))
		}
		first.save(1)
		f.newLab("lab3").save(1)
		for _, path := range f.listFiles(0, "/feeds/") {
			editFile(path, func([]byte) []byte { return feeds[path] })
		}
		f.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		f.expectCopy(successor)
	})
}

// Both servers are restored from backups that are older than the copy, which then returns the later pushes to them.
func TestCopyReturnsItsPushesToItsRestoredSource(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, first, _ := f.pushFleet()
		backups, offsite := []string{f.BackUp(0), f.BackUp(1)}, f.newDestination(1)
		first.save(2)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		for index, backup := range backups {
			f.restore(index, backup)
		}
		f.repair(bkv.RepairOptions{Admit: true}, nil)
		offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		f.expectHealed()
		main.save(1)
		first.save(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		offsite.expectHealed()
	})
}
