package heal_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// findingCase describes the remote of syncWithUnreachedFinding.
type findingCase struct {
	// rollbackReplay is Sizes.RollbackReplay.
	rollbackReplay int64
	// isFollowed puts a saved upload behind the corrupt one in its pack.
	isFollowed bool
}

// largeRemoteReplay is below the size of the records of syncWithUnreachedFinding, and above that of one push.
const largeRemoteReplay = 3000

// undecidedCases are those in which a bounded findReached returns nil.
var undecidedCases = map[string]findingCase{
	"outdated inventory": {rollbackReplay: 1},
	"followed slice":     {rollbackReplay: largeRemoteReplay, isFollowed: true},
}

// syncWithUnreachedFinding returns a clone that has found an unsaved upload corrupt on both servers, and has then synced a commit.
func (f *fixture) syncWithUnreachedFinding(c findingCase) *lab {
	ctx := f.T.Context()
	AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.RollbackReplay = c.rollbackReplay })
	f.newLab("main").save(12)
	if size := f.sumSizes(0, "/heads/"); size <= largeRemoteReplay {
		f.T.Fatalf("the records have %d bytes, expected more than %d", size, largeRemoteReplay)
	}
	author, value := f.killPush("abandoned", 2, valueSize, isRefEntry)
	if c.isFollowed {
		MustSucceed(SwitchTo(ctx, author.Repository, "main"))
		author.branch = "main"
		savedPath, _ := f.findValue(0, author.getValue(author.save(1)))
		if path, _ := f.findValue(0, value); path != savedPath {
			f.T.Fatalf("the saved upload is in %s, expected %s", savedPath, path)
		}
	}
	f.runSteps() // The steps build the inventory.
	for index := range f.Servers {
		f.corruptValue(index, value)
	}
	reader := f.newLab("main")
	_, err := reader.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{})
	expectError(f.T, "VerifyRemote", err, bkv.ErrCorrupt)
	if reader.checkSavedStatus() == nil {
		f.T.Fatal("VerifyRemote has stored no finding")
	}
	reader.commit(1, valueSize)
	MustReturn(reader.Sync(ctx, bkv.SyncOptions{}))
	f.expected["main"] = ReadAllValues(f.T, reader.Repository, "HEAD")
	return reader
}

// checkSavedStatus returns an error unless the status of l is saved, and lists no lost server.
func (l *lab) checkSavedStatus() error {
	if status := MustReturn(l.GetStatus(l.f.T.Context(), "")); !status.IsSaved || len(status.LostServers) > 0 {
		return fmt.Errorf("IsSaved is %t with %d lost servers, expected true with 0", status.IsSaved, len(status.LostServers))
	}
	return nil
}

func TestSyncEndsTheFindingOfAnUnreachedSlice(t *testing.T) {
	for name, c := range map[string]findingCase{
		"small remote":                 {},
		"small remote, followed slice": {isFollowed: true},
		"large remote":                 {rollbackReplay: largeRemoteReplay},
	} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				expectError(t, "checkSavedStatus", f.syncWithUnreachedFinding(c).checkSavedStatus(), nil)
			})
		})
	}
}

func TestKnownIssueFindingOfAnUnreachedSliceOutlivesASyncOnALargeRemote(t *testing.T) {
	const bugID, reason = "seed 9000104000189", "IsSaved is false with 2 lost servers"
	for name, c := range undecidedCases {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				reader := f.syncWithUnreachedFinding(c)
				knownissue.ExpectFailure(t, bugID, reason, reader.checkSavedStatus())
				if c.isFollowed { // No update of the inventory decides this case.
					MustSucceed(RunMaintenanceStep(t.Context(), reader.Repository))
					knownissue.ExpectFailure(t, bugID, reason, reader.checkSavedStatus())
				}
			})
		})
	}
}

func TestRepairAndFullMaintenanceEndTheFindingOfAnUnreachedSlice(t *testing.T) {
	for command, run := range map[string]func(*testing.T, *lab){
		"repair": func(t *testing.T, reader *lab) { expectRepair(t, reader.Repository, bkv.RepairOptions{}, nil) },
		"maintain": func(t *testing.T, reader *lab) {
			MustReturn(reader.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{Mode: bkv.MaintenanceFull}))
		},
	} {
		for name, c := range undecidedCases {
			t.Run(command+", "+name, func(t *testing.T) {
				runOnRemote(t, 2, func(t *testing.T, f *fixture) {
					reader := f.syncWithUnreachedFinding(c)
					f.expectAlone(0)
					f.expectAlone(1)
					run(t, reader)
					expectError(t, "checkSavedStatus", reader.checkSavedStatus(), nil)
				})
			})
		}
	}
}
