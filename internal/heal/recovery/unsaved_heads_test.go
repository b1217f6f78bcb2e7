package recovery_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// pushToFirstServer pushes the current branch of author while the second server is down.
func pushToFirstServer(t *testing.T, servers *Remote, author *bkv.Repository) {
	servers.Servers[1].IsDown.Store(true)
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	servers.Servers[1].IsDown.Store(false)
}

func TestMaintenanceOfAnyCloneRestoresALostUnsavedHead(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"author", "reader"} {
		t.Run(role, func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			servers.PushHistory("lab")
			clones, backup := map[string]*bkv.Repository{"author": servers.CloneFrom(), "reader": servers.CloneFrom()}, servers.BackUp(0)
			head := CommitRandomValues(t, clones["author"], "partial", 3, 100)
			pushToFirstServer(t, servers, clones["author"])
			MustReturn(clones["reader"].Fetch(t.Context(), bkv.FetchOptions{}))
			servers.RestoreFiles(0, backup, "packs/*")

			servers.RunMaintenanceStep()
			MustSucceed(RunMaintenanceStep(t.Context(), clones[role]))
			for index := range 2 {
				servers.ExpectHeads(index, map[string]bkv.Hash{"main": head})
			}
			servers.ExpectIntact(clones["author"])
		})
	}
}

func TestCompleteUnsavedPushSurvivesAnIncompleteLaterOne(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	servers.PushHistory("lab")
	author := servers.CloneFrom()
	complete := CommitRandomValues(t, author, "complete", 3, 100)
	pushToFirstServer(t, servers, author)
	backup := servers.BackUp(0)
	CommitRandomValues(t, author, "incomplete", 3, 100)
	pushToFirstServer(t, servers, author)
	servers.RestoreFiles(0, backup, "packs/*")
	renameStore(servers.Roots[0])
	expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Quick: true}, nil)
	for index := range 2 {
		servers.ExpectHeads(index, map[string]bkv.Hash{"main": complete})
	}
}

func TestAcceptedLossKeepsTheIntactValuesOfAReplacedUnsavedHead(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	servers.PushHistory("lab")
	author, savedHeads := servers.CloneFrom(), servers.ReadHeads(1)
	saved := savedHeads["heads/main"]
	MustSucceed(author.PutBytes(t.Context(), "intact", []byte("reading")))
	lostValue := fmt.Sprint(saved)
	head := CommitKey(t, author, "lost", lostValue)
	oldPaths := servers.GlobFiles(0, "packs/*.data")
	pushToFirstServer(t, servers, author)
	for _, path := range servers.GlobFiles(0, "packs/*.data") {
		if !slices.Contains(oldPaths, path) {
			EditFile(path, func(data []byte) []byte {
				return []byte(strings.Replace(string(data), lostValue, strings.ToUpper(lostValue), 1))
			})
		}
	}
	MustSucceed(os.Remove(oldPaths[0]))
	servers.RunMaintenanceStep()
	servers.ExpectHeads(0, map[string]bkv.Hash{"main": saved})

	expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
	expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{AcceptLoss: true}, nil)
	for index := range 2 {
		heads := servers.ReadHeads(index)
		if heads["heads/main"] != saved || len(heads) != len(savedHeads)+1 {
			t.Fatalf("server %d has %v, expected main at %.8s and a recovered branch for %.8s", index, heads, saved, head)
		}
		for name := range heads {
			if branch, isRecovered := strings.CutPrefix(name, "heads/recovered/"); isRecovered {
				ExpectValue(t, servers.CloneFrom(), "origin/recovered/"+branch, "intact", "reading")
			}
		}
	}
	MustReturn(servers.CloneFrom().VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}))
}

func TestHealingMergesAnUnsavedHeadAfterAnAcceptedLoss(t *testing.T) {
	servers := startRemote(t, 2)
	author, operator := servers.CloneFrom(), servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), author, "other"))
	CommitKey(t, author, "result", "a value without a copy")
	ExpectPush(t, author, bkv.PushSaved, nil)
	for index := range 2 {
		CorruptValue(t, servers.GlobFiles(index, "packs/*.data"), "a value without a copy")
	}
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	healDivergedHeads(t, servers, "offset")
	ExpectValue(t, servers.CloneFrom(), "main", "offset", "unsaved")
	ExpectValue(t, servers.CloneFrom(), "main", "gain", "saved")
}

// saveAndLoseCommit saves a commit of a new clone on branch, and deletes its pack on both servers.
func saveAndLoseCommit(t *testing.T, servers *Remote, branch string) {
	author := servers.CloneFrom()
	oldPaths := slices.Concat(servers.GlobFiles(0, "packs/*"), servers.GlobFiles(1, "packs/*"))
	MustSucceed(SwitchTo(t.Context(), author, branch))
	SaveNewCommit(t, author, "lost")
	for _, path := range slices.Concat(servers.GlobFiles(0, "packs/*"), servers.GlobFiles(1, "packs/*")) {
		if !slices.Contains(oldPaths, path) {
			MustSucceed(os.Remove(path))
		}
	}
}

// Whether the unsaved head includes a discarded commit is unknown once that is unreadable, so its slices decide.
func TestHealingMergesAnUnsavedHeadAfterTheLossOfACommit(t *testing.T) {
	servers := startRemote(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	operator := servers.CloneFrom()
	saveAndLoseCommit(t, servers, "other")
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	healDivergedHeads(t, servers, "offset")
	ExpectValue(t, servers.CloneFrom(), "main", "offset", "unsaved")
	ExpectValue(t, servers.CloneFrom(), "main", "gain", "saved")
	MustReturn(servers.CloneFrom().VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}))
}

func TestHealingMergesNoUnsavedHeadThatHasTheParentOfALostCommit(t *testing.T) {
	servers := startRemote(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	author, operator := servers.CloneFrom(), servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), author, "other"))
	CommitKey(t, author, "result", "a value without a copy")
	ExpectPush(t, author, bkv.PushSaved, nil)
	before := servers.BackUp(0)
	servers.Servers[1].IsDown.Store(true)
	CommitKey(t, author, "offset", "unsaved")
	_, _ = author.Push(t.Context(), bkv.PushOptions{Branches: []string{"other:main"}})
	servers.Servers[1].IsDown.Store(false)
	withUnsavedHead := servers.BackUp(0)
	servers.ReplaceDisk(0, before)
	saveAndLoseCommit(t, servers, "other")
	for index := range 2 {
		CorruptValue(t, servers.GlobFiles(index, "packs/*.data"), "a value without a copy")
	}
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	saved := CommitKey(t, operator, "gain", "saved")
	ExpectPush(t, operator, bkv.PushSaved, nil)
	servers.ReplaceDisk(0, withUnsavedHead)
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	for index := range 2 {
		if head := servers.ReadHeads(index)["heads/main"]; head != saved {
			t.Errorf("main is %.8s on server %d, expected %.8s", head, index, saved)
		}
	}
}

func TestKnownIssueHealingMergesNoUnsavedHeadAboveOneSlice(t *testing.T) {
	const keyCount, fieldSize = 2200, 32 << 10 // A larger value would share its chunks with the merged one.
	servers, random := startRemote(t, 2), rand.NewChaCha8([32]byte{})
	commitField := func(lab *bkv.Repository, name string, size int) {
		for index := range keyCount {
			field := make([]byte, size)
			MustReturn(random.Read(field))
			MustSucceed(lab.PutBytes(t.Context(), fmt.Sprint(index, ".json"), MustReturn(json.Marshal(map[string][]byte{name: field}))))
		}
		CommitKey(t, lab, name, name)
	}
	first := servers.CloneFrom()
	CommitKey(t, first, ".bkv-merge.toml", `rule = [{pattern = "*.json", merge = "json"}]`)
	commitField(first, "first", 1)
	ExpectPush(t, first, bkv.PushSaved, nil)
	unaware := restoreFirstServerDuringOutage(t, servers, func(lab *bkv.Repository) {
		commitField(lab, "saved", fieldSize)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	})
	commitField(unaware, "unsaved", 1)
	ExpectPush(t, unaware, bkv.PushPartial, bkv.ErrPartial)
	servers.Servers[1].IsDown.Store(false)
	servers.RunMaintenanceStep()
	_, err := MustReturn(servers.CloneLazily().OpenSnapshot(t.Context(), "main")).Stat(t.Context(), "unsaved")
	knownissue.ExpectFailure(t, "LIM12", "not found", err)
	MustReturn(unaware.Sync(t.Context(), bkv.SyncOptions{}))
	ExpectValue(t, servers.CloneLazily(), "main", "unsaved", "unsaved")
	ExpectValue(t, servers.CloneLazily(), "main", "saved", "saved")
}

func TestHealingMergesNoUnsavedHeadThatHasADiscardedCommit(t *testing.T) {
	servers := startRemote(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	author, operator := servers.CloneFrom(), servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), author, "other"))
	discarded := CommitKey(t, author, "result", "a value without a copy")
	ExpectPush(t, author, bkv.PushSaved, nil)
	before := servers.BackUp(0)
	servers.Servers[1].IsDown.Store(true)
	CommitKey(t, author, "offset", "unsaved")
	_, _ = author.Push(t.Context(), bkv.PushOptions{Branches: []string{"other:main"}})
	servers.Servers[1].IsDown.Store(false)
	withUnsavedHead := servers.BackUp(0)
	servers.ReplaceDisk(0, before)
	for index := range 2 {
		CorruptValue(t, servers.GlobFiles(index, "packs/*.data"), "a value without a copy")
	}
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	saved := CommitKey(t, operator, "gain", "saved")
	ExpectPush(t, operator, bkv.PushSaved, nil)
	servers.ReplaceDisk(0, withUnsavedHead)
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	for index := range 2 {
		if head := servers.ReadHeads(index)["heads/main"]; head != saved {
			t.Errorf("main is %.8s on server %d, expected %.8s, which lacks the discarded commit %.8s", head, index, saved, discarded)
		}
	}
}
