package heal_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/protocol"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

func TestKnownIssueCopyGivesALostHeadOfAnIncompleteRunForADate(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		successor, older, newer := f.newSuccessor(), f.newDestination(1), f.newDestination(1)
		main := f.newLab("main")
		expected := main.saveHourly(1)[0].head
		f.copyTo(newer, bkv.CopyOptions{}, bkv.PushSaved, nil)
		f.copyTo(older, bkv.CopyOptions{}, bkv.PushSaved, nil)
		lost := main.saveHourly(1)[0].head

		f.Servers[1].IsDown.Store(true)
		options := getJointOptions(f.Remote, newer.Remote)
		options.AllowPartial = true
		MustReturn(bkv.CopyRemote(t.Context(), f.URLs, newer.URLs, bkv.CopyOptions{}, options))
		f.Servers[1].IsDown.Store(false)

		older.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		time.Sleep(time.Hour)
		date := time.Now()
		time.Sleep(time.Hour)
		MustSucceed(main.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		MustReturn(main.Sync(t.Context(), bkv.SyncOptions{}))
		main.saveHourly(2)
		successor.sendHeartbeat()
		successor.copyTo(newer, bkv.CopyOptions{}, bkv.PushSaved, nil)

		successor.expectDates([]datedHead{{date, expected}}, false)
		var failure error
		if actual, err := newer.resolveDate("main", date); err == nil && actual == lost {
			failure = errors.New("the copy gives the lost head")
		}
		knownissue.ExpectFailure(t, "ZO10", "the lost head", failure)
	})
}

func TestKnownIssueRepeatedAdmissionMarksNoServerThatItsCloneHasNeverStored(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		spares := f.newSuccessor()
		spares.ReplaceDisk(1, "")
		f.newLab("main").save(1)
		operator := f.newOperatorAt(f.URLs...)
		MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, f.URLs[0], spares.URLs[1]))
		for _, isDown := range []bool{true, false} {
			f.Servers[1].IsDown.Store(isDown)
			MustReturn(operator.Repair(t.Context(), bkv.RepairOptions{Admit: true, Start: true}))
		}
		var failure error
		if _, err := bkv.ListRemote(t.Context(), f.URLs[1:], f.Options.Remote); errors.Is(err, bkv.ErrPartial) {
			failure = errors.New("the replaced server still lists its heads")
		}
		knownissue.ExpectFailure(t, "ZO7", "still lists its heads", failure)
	})
}

// repairAfterCollection lets a clone find a saved value corrupt on both servers, while a refused push has the last intact copy. It collects
// in the clone that selectCollector returns, and returns the error of a later repair.
func repairAfterCollection(t *testing.T, selectCollector func(servers *Remote, finder *bkv.Repository) *bkv.Repository) error {
	servers := StartOnHTTP(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	winner, loser, finder, value := servers.CloneFrom(), servers.CloneFrom(), servers.CloneLazily(), GetRevision(1000, 1)
	CommitKey(t, winner, "result", value)
	ExpectPush(t, winner, bkv.PushSaved, nil)
	for index := range servers.URLs {
		servers.FindCopies(index, value)[0].EditBytes(func(record []byte) { record[len(record)/2] ^= 1 })
	}
	CommitKey(t, loser, "copy", value)
	ExpectPush(t, loser, bkv.PushRefused, bkv.ErrRefused)
	_, err := finder.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
	expectError(t, "VerifyRemote", err, bkv.ErrCorrupt)
	MustReturn(selectCollector(servers, finder).CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{}))
	if _, err = finder.Repair(t.Context(), bkv.RepairOptions{}); errors.Is(err, bkv.ErrCorrupt) {
		return fmt.Errorf("the collection has deleted the last copy: %w", err)
	}
	return err
}

func TestKnownIssueCollectionOfAnotherCloneDeletesTheLastCopy(t *testing.T) {
	MustSucceed(repairAfterCollection(t, func(_ *Remote, finder *bkv.Repository) *bkv.Repository { return finder }))
	failure := repairAfterCollection(t, func(servers *Remote, _ *bkv.Repository) *bkv.Repository { return newOperator(servers) })
	knownissue.ExpectFailure(t, "YS5", "deleted the last copy", failure)
}

func TestKnownIssueCollectionForgetsAFindingThatEveryServerHasDisplaced(t *testing.T) {
	failure := repairAfterCollection(t, func(servers *Remote, finder *bkv.Repository) *bkv.Repository {
		session := MustReturn(OpenBackend(finder, bkv.DefaultRemote))
		defer session.Close()
		var found []replica.Corruption
		for _, url := range servers.URLs {
			for index := range replica.MaxCorruptionCount {
				found = append(found, replica.Corruption{URL: url, Address: slice.Address{Pack: codec.ID{1}, Offset: int64(index)}})
			}
		}
		session.(*protocol.Session).Replica.UpdateCorruptions(found, nil)
		session.(*protocol.Session).Replica.UpdateCorruptions(nil, found[:1])
		return finder
	})
	knownissue.ExpectFailure(t, "ZC7", "deleted the last copy", failure)
}

func TestKnownIssueQuickRepairMissesAPackThatBothServersLack(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		first := f.newLab("main")
		value := first.getValue(first.save(2))
		f.newLab("main").save(2)
		for index := range f.Servers {
			path, _ := f.findValue(index, value)
			MustSucceed(os.Remove(path))
		}
		var failure error
		if _, err := newOperator(f.Remote).Repair(t.Context(), bkv.RepairOptions{Quick: true}); err == nil {
			failure = errors.New("the quick repair has succeeded without the pack")
		}
		f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
		knownissue.ExpectFailure(t, "of a quick repair", "without the pack", failure)
	})
}
