package upgrade_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/pack"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
)

const repairAdvice = "run `bkv repair` with release 0.4"

// countRecords returns the numbers of deltas and of columnar records on the first server.
func (f fixture) countRecords() (deltaCount, columnarCount int) {
	for _, next := range f.listSlices(0) {
		extent := MustReturn(os.ReadFile(filepath.Join(f.Roots[0], next.GetDataPath())))[next.DataOffset:][:next.DataLength]
		for entry := range pack.ScanRecords(extent) {
			if pack.IsDelta(extent[entry.Offset:]) {
				deltaCount++
			} else if pack.IsColumnar(extent[entry.Offset:]) {
				columnarCount++
			}
		}
	}
	return deltaCount, columnarCount
}

func TestHistoryOfEachReleaseIsUpgraded(t *testing.T) {
	forEachFixture(t, []string{"0.1", "0.2", "0.3", "0.4", "single", "mixed"}, func(t *testing.T, name string) {
		ctx, f := t.Context(), openFixture(t, "history-"+name)
		deltaCount, columnarCount := f.countRecords()
		if len(f.listSlices(0)) <= len(f.Reflog)-1 || len(f.GlobFiles(0, "buckets/checkpoint")) == 0 || len(f.GlobFiles(0, "locks/*")) == 0 ||
			name == "0.4" && (deltaCount == 0 || columnarCount == 0) {
			t.Fatalf("the fixture has %d deltas and %d columnar records; expected some, and parts, a checkpoint and a lock", deltaCount, columnarCount)
		}
		f.completeUpgrade()
		f.expectReflog()
		f.expectOldContent()
		// As release 0.4 reports: an earlier one has stored no evidence that the two fetched commits are saved.
		unsavedCount := 3
		if name == "0.4" || name == "single" {
			unsavedCount = 1
		}
		for _, cloneName := range []string{"full", "lazy"} {
			clone := f.openClone(cloneName)
			if status := MustReturn(clone.GetStatus(ctx, "")); status.StagedCount != 1 || status.UnsavedCommitCount != unsavedCount {
				t.Errorf("the status of %s is %+v, expected a staged change and an unsaved commit", cloneName, status)
			}
			MustReturn(clone.Commit(ctx, "Commit the staged change"))
			ExpectPush(t, clone, bkv.PushSaved, nil)
			MustReturn(clone.Fetch(ctx, bkv.FetchOptions{}))
			ExpectValue(t, clone, "origin/main", "key", "a value that rots")
			fresh := f.OpenClone(true)
			ExpectValue(t, fresh, "origin/unsaved/"+cloneName, "unsaved", cloneName)
			ExpectValue(t, fresh, "origin/unsaved/"+cloneName, "staged", cloneName)
		}
		// Its push was killed between the upload and the entry.
		abandoned := f.openClone("abandoned")
		MustReturn(abandoned.Sync(ctx, bkv.SyncOptions{}))
		f.expectContent(abandoned)
		ExpectValue(t, f.OpenClone(true), "main", "abandoned", "1")
	})
}

// These clones have stored other URLs than their servers have now.
func TestReleasedFixturesAreUpgraded(t *testing.T) {
	forEachFixture(t, []string{"format-1", "format-2"}, func(t *testing.T, name string) {
		ctx, f := t.Context(), fixture{Remote: &Remote{T: t}, directory: t.TempDir()}
		archive := MustReturn(zip.OpenReader("../../testdata/" + name + ".zip"))
		MustSucceed(errors.Join(os.CopyFS(f.directory, archive), archive.Close()))
		f.Roots = []string{filepath.Join(f.directory, "server-0"), filepath.Join(f.directory, "server-1")}
		f.URLs = f.Roots
		f.configure()
		lab := f.openClone("clone")
		MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, f.URLs...))
		f.completeUpgrade()
		MustReturn(lab.Commit(ctx, "Commit the staged change"))
		ExpectPush(t, lab, bkv.PushSaved, nil)
		f.expectContent(lab)
		fresh := f.OpenClone(false)
		ExpectValue(t, fresh, "main", "staged", "not committed")
		ExpectRevision(t, fresh, "days", MustReturn(lab.Resolve(ctx, "days")))
	})
}

// Its moves take several entries, and the kill follows the first.
func TestLongHistoryIsContinuedAfterItsLastEntry(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "long-2")
	var appendCount atomic.Int64
	if err := f.withHook(func(next request) error {
		if next.operation == "append" && strings.Contains(next.path, "/heads/") && appendCount.Add(1) > 4 {
			return transport.ErrRejected
		}
		return next.send()
	}).upgrade(); err == nil {
		t.Fatal("the interrupted upgrade has succeeded")
	}
	lab := f.openClone("lab")
	if _, err := lab.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrUnreachable) || !strings.Contains(err.Error(), "being upgraded") {
		t.Errorf("fetch = %v, expected ErrUnreachable", err)
	}
	f.completeUpgrade()
	f.expectReflog()
	f.expectContent(lab)
}

func TestRepeatedUpgradeWritesNoPackAgain(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "small-0.4")
	lengths := MustReturn(os.ReadFile(filepath.Join(f.Roots[0], oldformat.LengthsPath)))
	MustSucceed(f.upgradeWith(bkv.ConvertOptions{Prepare: true}))
	if f.hasMarkedFormat() || !bytes.Equal(lengths, MustReturn(os.ReadFile(filepath.Join(f.Roots[0], oldformat.LengthsPath)))) {
		t.Error("the preparation has changed a file of the old format")
	}
	packCount := len(f.GlobFiles(0, "store-*/packs/*/*.data"))
	f.completeUpgrade()
	before := f.readFiles("store-*/state")
	f.completeUpgrade()
	if count := len(f.GlobFiles(0, "store-*/packs/*/*.data")); count != packCount || count < 4 || before != f.readFiles("store-*/state") {
		t.Errorf("the store has %d packs, and had %d; expected as many, and the same snapshot", count, packCount)
	}
	if err := f.upgradeWith(bkv.ConvertOptions{Prepare: true}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("a preparation after the upgrade = %v, expected ErrInvalid", err)
	}
}

func TestLostPackOfAnEarlierRunIsRefused(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "small-0.4")
	MustSucceed(f.upgradeWith(bkv.ConvertOptions{Prepare: true}))
	MustSucceed(os.Remove(f.GlobFiles(1, "store-*/packs/*/*.data")[0]))
	f.expectRefusal("delete the directory store-")
	for index := range f.Roots {
		MustSucceed(os.RemoveAll(f.GlobFiles(index, "store-*")[0]))
	}
	f.completeUpgrade()
	f.expectOldContent()
}

func TestEachServerKeepsItsPartialPushes(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "partial")
	f.completeUpgrade()
	f.expectReflog()
	f.ExpectHeads(0, map[string]bkv.Hash{"main": f.Heads[0]})
	f.ExpectHeads(1, map[string]bkv.Hash{"main": f.Heads[1], "lab/2": f.Heads[2]})
	lab := f.openClone("lab")
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	f.expectContent(lab)
	ExpectValue(t, lab, "main", "y", "1")
}

func TestRestoredAndRepairedPairIsUpgraded(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		name := fmt.Sprint("restored-", index)
		for _, stage := range []string{"unnoticed", "stale"} {
			f := openFixtureStage(t, name, stage)
			f.expectRefusal(f.URLs[index])
			// The intact server suffices, so the operator needs no earlier release.
			MustSucceed(f.upgradeWith(bkv.ConvertOptions{SurvivorURL: f.URLs[1-index]}))
			f.ReplaceDisk(index, "")
			ExpectRepair(t, f.openOperator(), bkv.RepairOptions{Admit: true}, nil)
			f.expectOldContent()
		}
		f := openFixture(t, name)
		f.completeUpgrade()
		f.expectReflog()
		f.expectOldContent()
		f.expectContent(f.openClone("lab"))
		if !slices.ContainsFunc(f.Reflog, func(branch bkv.ReflogEntry) bool {
			return strings.HasPrefix(branch.Name, "recovered/main-") && slices.Contains(f.Heads, branch.Commit)
		}) {
			t.Errorf("the reflog is %v, expected a recovered branch", f.Reflog)
		}
	}
}

// No entry of the restored server shows its loss.
func TestUnnoticedLossIsRefused(t *testing.T) {
	forEachFixture(t, []string{"small-0.4", "small-single"}, func(t *testing.T, name string) {
		f := openFixture(t, name)
		f.sendWrites(f.LatePush...)
		records := f.listRecords(0)
		f.EditFiles(0, oldformat.LengthsPath, func(data []byte) []byte { return data[:records[len(records)/2].Start] })
		f.expectRefusal(repairAdvice)

		f = openFixture(t, name)
		MustSucceed(os.WriteFile(filepath.Join(f.Roots[0], oldformat.SyncFailurePath), nil, 0o666))
		f.expectRefusal(repairAdvice)
	})
}

func TestCorruptSlicesAreTakenFromThePeer(t *testing.T) {
	forEachFixture(t, []string{"small-0.1", "small-0.4"}, func(t *testing.T, name string) {
		for _, pattern := range []string{"packs/*.data", "packs/*.index"} {
			for index := range 2 {
				f := openFixture(t, name)
				f.EditFiles(index, pattern, ZeroMiddle)
				f.completeUpgrade()
				f.expectOldContent()
			}
		}
	})
}

func TestCorruptTableIsRebuiltFromTheRecords(t *testing.T) {
	forEachFixture(t, []string{"small-0.1", "small-single"}, func(t *testing.T, name string) {
		f := openFixture(t, name)
		for index := range f.URLs {
			first := f.listSlices(index)[0]
			f.EditFiles(index, first.GetIndexPath(), func(data []byte) []byte { data[first.IndexOffset+first.HeaderLength] ^= 1; return data })
		}
		f.completeUpgrade()
		f.expectOldContent()
	})
}

func TestCorruptValueNeedsARepairFirst(t *testing.T) {
	t.Parallel()
	for index, name := range []string{"small-single", "small-0.4"} {
		f := openFixture(t, name)
		for index := range f.URLs {
			CorruptValue(t, f.GlobFiles(index, "packs/*.data"), "a value that rots")
		}
		f.expectRefusal(repairAdvice)
		f = openFixture(t, fmt.Sprint("replaced-slice-", 1+index))
		f.completeUpgrade()
		f.expectOldContent()
		f.expectContent(f.openClone("lab"))
	}
}

// Clients start at the checkpoint. A replay without the entry refuses every later move of its ref.
func TestCorruptEntryBeforeTheCheckpointIsRefused(t *testing.T) {
	t.Parallel()
	openFixtureStage(t, "corrupt-entry", "corrupt").expectRefusal(repairAdvice)
	f := openFixture(t, "corrupt-entry")
	f.completeUpgrade()
	f.expectOldContent()
	f.expectContent(f.openClone("lab"))
}

// The lost reply to an append may have reported a failed fsync, after which its bytes turn into zeros.
func TestEntryCopyReplacesZerosInTheLengthRecord(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "small-single")
	records := slices.DeleteFunc(f.listRecords(0), func(record *oldformat.Record) bool { return len(record.Updates) == 0 })
	original := MustReturn(os.ReadFile(filepath.Join(f.Roots[0], oldformat.LengthsPath)))
	start, end, durable := records[1].Start, 2*records[1].End-records[1].Start, records[2].After.Position
	prepareFixture := func(anchor [4]byte, suffix ...byte) fixture {
		f := openFixture(t, "small-single")
		f.EditFiles(0, oldformat.LengthsPath, func(data []byte) []byte { clear(data[start:end]); return append(data, suffix...) })
		body := MustReturn(json.Marshal(map[string]any{"Offset": start, "Data": original[start:end], "Durable": oldformat.Position{Offset: durable.Offset, Anchor: anchor}}))
		MustSucceed(os.WriteFile(filepath.Join(f.Roots[0], "packs/lengths-copies-0"), fmt.Appendf(nil, "\n%s %s\n", codec.ComputeDigest(body), body), 0o666))
		return f
	}
	prepareFixture([4]byte{1}).expectRefusal(repairAdvice) // the copy is that of another record, as after a restore
	f = prepareFixture(durable.Anchor)
	f.completeUpgrade()
	f.expectReflog()

	// A release that ignores the copy has started a fence, and the next entry quotes its replay.
	nonce := codec.ComputeDigest([]byte("fence 2"))
	f = prepareFixture(durable.Anchor, oldformat.EncodeFrames(slices.Concat([]byte{byte(oldformat.KindEpoch)}, nonce[:], []byte{2, 0, 0}))...)
	records = f.listRecords(0)
	seal := append(appendPosition(slices.Concat([]byte{byte(oldformat.KindSeal)}, nonce[:], []byte{2}), records[len(records)-1].After.Position), 0, 0)
	f.sendWrites(oldRequest{Operation: "append", Path: oldformat.LengthsPath, Body: oldformat.EncodeFrames(seal)})
	f.completeUpgrade()
	if lines := f.readReflog(); len(lines) != len(f.Reflog)-1 {
		t.Errorf("the reflog is %q, expected it to lack the zeroed move", lines)
	}
}

func TestBitRotThatRaisesTheVersionDoesNotStopTheUpgrade(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "small-single")
	f.EditFiles(0, "format", func(data []byte) []byte {
		return bytes.Replace(data, []byte(`"bkv_format":2`), []byte(`"bkv_format":6`), 1)
	})
	f.completeUpgrade()
	f.expectReflog()
}

func TestIncompleteOrMismatchedURLsAreRefused(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "small-0.4")
	half := f
	half.Remote = new(*f.Remote)
	half.URLs = f.URLs[:1]
	half.expectRefusal("--survivor")
	before := f.readFiles("*")
	if f.withOutage(1).expectRefusal(f.URLs[1]); f.readFiles("*") != before {
		t.Error("the upgrade has changed a file while a server was unreachable")
	}
	f.ReplaceDisk(1, f.BackUp(0))
	f.expectRefusal("not the two servers of one pair")
	f.ReplaceDisk(1, "")
	f.expectRefusal("no valid format file")
	if err := half.upgradeWith(bkv.ConvertOptions{SurvivorURL: f.URLs[1]}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("upgrade with a foreign survivor = %v, expected ErrInvalid", err)
	}
}

func TestUnknownFeatureOrCorruptFormatFileIsRefused(t *testing.T) {
	t.Parallel()
	for _, edit := range [][3]string{{`[]`, `["deltas"]`, "upgrade bkv"}, {`"index":0,"count":1`, `"index":0,"count":2`, "no valid format file"}} {
		f := openFixture(t, "small-single")
		f.EditFiles(0, "format", func(data []byte) []byte { return bytes.Replace(data, []byte(edit[0]), []byte(edit[1]), 1) })
		before := f.readFiles("*")
		if f.expectRefusal(edit[2]); f.readFiles("*") != before {
			t.Errorf("the upgrade has changed a file after %s", edit[1])
		}
	}
}

func TestRestoredOldBackupIsUpgradedAgain(t *testing.T) {
	forEachFixture(t, []string{"small-single", "small-0.4"}, func(t *testing.T, name string) {
		f := openFixture(t, name)
		restoreBackups, lab := f.takeBackups(), f.openClone("lab")
		f.completeUpgrade()
		MustReturn(lab.CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{})) // it raises the version of the snapshot
		SaveNewCommit(t, lab, "later/")
		restoreBackups()
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err == nil || !strings.Contains(err.Error(), "bkv remote upgrade") {
			t.Errorf("sync = %v, expected the advice to upgrade", err)
		}
		f.completeUpgrade()
		MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
		f.expectContent(lab)
	})
}

func TestRepairGivesAnOldOrEmptyDiskTheFormatOfItsPeer(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		f := openFixture(t, "small-0.1")
		backup, lab := f.BackUp(index), f.openClone("lab")
		f.completeUpgrade()
		ExpectPush(t, lab, bkv.PushSaved, nil)
		f.ReplaceDisk(index, backup)
		before := f.readFiles("store-*/heads")
		_, repairErr := f.openClone("full").Repair(t.Context(), bkv.RepairOptions{Admit: true})
		if err := f.upgrade(); !strings.Contains(fmt.Sprint(repairErr), "bkv remote upgrade") || !strings.Contains(fmt.Sprint(err), "empty its directory") {
			t.Errorf("repair = %v and upgrade = %v, expected the advice to upgrade, and then to empty the server", repairErr, err)
		}
		if f.readFiles("store-*/heads") != before {
			t.Error("a refused command has changed a record")
		}
		f.ReplaceDisk(index, "")
		ExpectRepair(t, f.openClone("lazy"), bkv.RepairOptions{Admit: true}, nil)
		f.expectContent(lab)
	}
}

// The operator has made the format files immutable after the upgrade.
func TestRepairOfAnUpgradedServerKeepsItsImmutableFormat(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "small-0.1")
	f.completeUpgrade()
	protected := f.withHook(func(next request) error {
		if next.isWrite() && next.path == "format" {
			t.Errorf("the client has sent a %s of the format file", next.operation)
			return transport.ErrRejected
		}
		return next.send()
	})
	for _, path := range f.GlobFiles(1, "store-*/packs/*/*.data") {
		MustSucceed(os.Truncate(path, MustReturn(os.Stat(path)).Size()/2))
	}
	lab := protected.openClone("lab")
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	before := f.readFiles("store-*/state")
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	if MustSucceed(protected.upgrade()); f.readFiles("store-*/state") != before {
		t.Error("further maintenance or another upgrade has changed the snapshot")
	}
	f.expectSavedPush(lab, f.Heads[0])
}
