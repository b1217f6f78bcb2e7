package heal_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// killMove runs a move in which main saves a push after the first copy. It ends the move once both servers of f are retired.
func (f *fixture) killMove(main *lab, successor *fixture) {
	ctx, kill := context.WithCancel(f.T.Context())
	defer kill()
	var hasPushed atomic.Bool
	source := f.Remote
	for index := range f.Servers {
		source = source.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if request.Operation == transport.OperationAppend && !hasPushed.Swap(true) {
				main.save(1)
			} else if index == 1 && strings.Contains(string(request.Data), "retired:") {
				defer kill()
			}
			return send(request)
		})
	}
	_, err := bkv.CopyRemote(ctx, f.URLs, successor.URLs, moveOptions, getJointOptions(source, successor.Remote))
	expectError(f.T, "the killed move", err, context.Canceled)
}

func (f *fixture) expectUnfinished() {
	f.T.Helper()
	_, err := bkv.ListRemote(f.T.Context(), f.URLs, f.Options.Remote)
	expectError(f.T, "ListRemote", err, replica.ErrUnfinishedRebuild)
}

func TestInterruptedMoveServesNoNewClone(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		successor, main := f.newDestination(2), f.newLab("main")
		main.save(1)
		f.killMove(main, successor)
		successor.expectUnfinished()
		f.copyTo(successor, moveOptions, bkv.PushSaved, nil)
		successor.expectHealed()
	})
}

func TestInterruptedRebuildAfterAPlainCopyServesNoNewClone(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite, successor := f.newLab("main"), f.newDestination(1), f.newDestination(2)
		main.save(1)
		f.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
		main.save(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		killRebuild(t, offsite, successor)
		successor.expectUnfinished()
	})
}

func TestRetiredSourceKeepsADivergedHeadOnItsSuccessor(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		successor := f.newSuccessor()
		main := f.newLab("main")
		main.save(1)
		f.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
		SaveNewCommit(t, successor.OpenClone(false), "on the copy")
		f.killMove(main, successor)
		saved := backend.Head{Name: "heads/main", Commit: MustReturn(main.Resolve(t.Context(), "HEAD"))}
		f.copyTo(successor, moveOptions, bkv.PushSaved, nil)
		f.copyTo(successor, moveOptions, bkv.PushUpToDate, nil)
		for index := range 2 {
			if actual := successor.ReadHeads(index)[backend.GetRecoveredName(saved)]; actual != saved.Commit {
				t.Errorf("the recovered branch of server %d is at %.12s, expected %.12s", index, actual, saved.Commit)
			}
		}
		MustSucceed(main.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		MustReturn(main.Sync(t.Context(), bkv.SyncOptions{}))
		successor.verify(false, nil)
	})
}

func TestReplacementCompletesAMoveWhoseRetiredServerHasFailed(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		successor := f.newSuccessor()
		main := f.newLab("main")
		main.save(1)
		f.killMove(main, successor)
		f.Servers[1].IsDown.Store(true)
		options := getJointOptions(f.Remote, successor.Remote)
		options.AllowPartial = true
		MustReturn(bkv.CopyRemote(t.Context(), f.URLs, successor.URLs, bkv.CopyOptions{Replace: true}, options))
		successor.expectHealed()
		MustSucceed(main.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		main.save(1)
	})
}

func TestSuccessorThatBecomesACopyServesNoLabAndDropsItsSettings(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		successor := f.newSuccessor()
		main, reader := f.newLab("main"), f.newLab("other")
		reader.save(1)
		f.configure("max-push-size", "1G")
		f.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		f.configure("max-push-size", "9G")
		main.save(1)
		f.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
		MustSucceed(reader.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		_, err := reader.Fetch(t.Context(), bkv.FetchOptions{})
		expectError(t, "Fetch from the copy", err, bkv.ErrInvalid)

		f.copyTo(successor, moveOptions, bkv.PushUpToDate, nil)
		reader.save(1)
		if actual := successor.configure("max-push-size", ""); actual != "9G" {
			t.Errorf("max-push-size of the successor is %q, expected 9G", actual)
		}
	})
}

func TestUnfinishedRebuildPassesNoCheckAndGivesNoNewCopy(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		offsite, successor := f.newDestination(1), f.newDestination(2)
		f.newLab("main").save(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		killRebuild(t, offsite, successor)
		successor.copyTo(f.newDestination(1), bkv.CopyOptions{}, bkv.PushUnknown, replica.ErrUnfinishedRebuild)
		successor.verify(false, replica.ErrUnfinishedRebuild)
		session := MustReturn(OpenBackend(newOperator(successor.Remote), bkv.DefaultRemote))
		defer session.Close()
		_, err := session.ReadStatus(t.Context(), nil)
		expectError(t, "ReadStatus", err, replica.ErrUnfinishedRebuild)
	})
}

func TestReturnThatLacksANewerValueLeavesNoCopy(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite := f.newLab("main"), f.newDestination(1)
		values := [][]byte{main.getValue(main.save(1))}
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		for _, value := range append(values, main.getValue(main.save(1))) {
			f.corruptValue(0, value)
			f.corruptValue(1, value)
		}
		offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushUnknown, bkv.ErrCorrupt)
		expectRepair(t, main.Repository, bkv.RepairOptions{}, nil)
		time.Sleep(time.Hour)
		f.expectDates([]datedHead{{time.Now().Add(-time.Minute), MustReturn(main.Resolve(t.Context(), "HEAD"))}}, false)
		MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{}))
	})
}

func TestReplacementRestoresAPackThatItsDestinationHasLost(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		for _, options := range []bkv.CopyOptions{moveOptions, {Replace: true}} {
			t.Run(fmt.Sprintf("%d servers %+v", serverCount, options), func(t *testing.T) {
				runOnRemote(t, 2, func(t *testing.T, f *fixture) {
					successor := f.newDestination(serverCount)
					f.newLab("main").saveHourly(2)
					f.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
					for index := range serverCount {
						MustSucceed(os.Remove(successor.GlobFiles(index, "store-*/packs/*/*")[0]))
					}
					MustReturn(bkv.CopyRemote(t.Context(), f.URLs, successor.URLs, options, getJointOptions(f.Remote, successor.Remote)))
					successor.expectHealed()
				})
			})
		}
	}
}

func TestRefusedMoveLeavesItsDestinationReadable(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, successor := f.newLab("main"), f.newDestination(2)
		main.save(1)
		f.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
		SaveNewCommit(t, successor.OpenClone(false), "on the copy")
		main.save(1)
		for _, options := range []bkv.CopyOptions{moveOptions, {Replace: true}} {
			f.copyTo(successor, options, bkv.PushRefused, bkv.ErrRefused)
			_, err := bkv.ListRemote(t.Context(), successor.URLs, successor.Options.Remote)
			expectError(t, "ListRemote", err, nil)
		}
	})
}

func TestCloneOfAFormerSuccessorReturnsToTheOldServers(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		successor := f.newSuccessor()
		main, reader := f.newLab("main"), f.newLab("other")
		reader.save(1)
		f.copyTo(successor, moveOptions, bkv.PushSaved, nil)
		MustSucceed(reader.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{}))
		time.Sleep(time.Minute)
		f.restoreBackups(f.BackUp(0), f.BackUp(1))
		f.admit(newOperator(f.Remote), nil)
		main.save(1)
		f.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
		MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{}))
		MustSucceed(reader.SetRemoteURLs(t.Context(), bkv.DefaultRemote, f.URLs...))
		reader.save(1)
	})
}

func TestRunningCopyKeepsTheSettingOfALaterReplacement(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite, successor := f.newLab("main"), f.newDestination(1), f.newDestination(2)
		main.save(1)
		f.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
		main.saveHourly(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		var hasBegun atomic.Bool
		overlapped := successor.WithAppendHook(0, func(path string, _ []byte) error {
			if strings.Contains(path, "/heads/") && !hasBegun.Swap(true) {
				killRebuild(t, offsite, successor)
			}
			return nil
		})
		MustReturn(bkv.CopyRemote(t.Context(), f.URLs, successor.URLs, bkv.CopyOptions{}, getJointOptions(f.Remote, overlapped)))
		successor.expectUnfinished()
	})
}
