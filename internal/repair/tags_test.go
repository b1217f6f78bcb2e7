package repair_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSavedTagReplacesAnUnsavedOneFromABackup(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	servers.PushHistory("lab")
	author, withoutTag := servers.CloneFrom(), servers.BackUp(0)
	unsaved := servers.PushUnsavedTag(t, servers.CloneFrom(), "unsaved")
	withUnsavedTag := servers.BackUp(0)
	servers.ReplaceDisk(0, withoutTag)
	ExpectRepair(t, author, bkv.RepairOptions{}, nil)
	saved := PushTag(t, author, "saved", nil)

	servers.ReplaceDisk(0, withUnsavedTag)
	servers.RunMaintenanceStep()
	expectedHeads := map[string]bkv.Hash{"v1": saved, fmt.Sprintf("origin/recovered/v1-%.8s", unsaved): unsaved}
	for _, url := range servers.URLs {
		reader := servers.CloneFrom(url)
		for revision, expected := range expectedHeads {
			if actual, err := reader.Resolve(t.Context(), revision); actual != expected {
				t.Errorf("%s = %s (%v) on %s, expected %s", revision, actual, err, url, expected)
			}
		}
	}
}

// An entry that is in transit during the restore gives the name of a saved tag to another commit.
func TestSavedTagReplacesAnotherOnAStaleSecondServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	backup := servers.BackUp(1)
	saved := MustReturn(lab.CreateTag(t.Context(), "v1", "main")).Commit
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))
	servers.ReplaceDisk(1, backup)
	tables, _ := servers.ReplayRecord(1)
	other := tables.Refs["heads/labb"]
	servers.AppendUpdate(1, "tags/v1", other.Head, other.Slice)

	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	if tables, _ = servers.ReplayRecord(1); tables.Refs["tags/v1"].Head != saved {
		t.Errorf("the second server has v1 at %s, expected %s", tables.Refs["tags/v1"].Head, saved)
	}
	servers.ExpectHeads(1, map[string]bkv.Hash{fmt.Sprintf("recovered/v1-%.8s", other.Head): other.Head})
}

func TestRestoredServerDoesNotAcceptTheNameOfALostTag(t *testing.T) {
	servers := startStrictRemote(t, 2)
	var saved bkv.Hash
	unaware := restoreFirstServerDuringOutage(t, servers, func(lab *bkv.Repository) { saved = PushTag(t, lab, "saved", nil) })
	PushTag(t, unaware, "unsaved", bkv.ErrUnreachable)
	MustSucceed(unaware.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0]))
	if _, err := unaware.Push(t.Context(), bkv.PushOptions{Tags: true}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("the push with one URL returned %v, expected ErrInvalid", err)
	}
	if tables, _ := servers.ReplayRecord(0); !tables.Refs["tags/v1"].Head.IsZero() {
		t.Errorf("the restored server has v1 at %s, expected no tag", tables.Refs["tags/v1"].Head)
	}
	ExpectPush(t, unaware, bkv.PushPartial, bkv.ErrPartial)

	servers.Servers[1].IsDown.Store(false)
	servers.RunMaintenanceStep()
	ExpectRevision(t, servers.CloneFrom(), "v1", saved)
}

func TestRestoredServerAcceptsNoTagBesideAnUnreadableServer(t *testing.T) {
	for _, path := range []string{"format", "lengths"} {
		t.Run(path, func(t *testing.T) {
			servers := startStrictRemote(t, 2)
			unaware := restoreFirstServerDuringOutage(t, servers, func(lab *bkv.Repository) { PushTag(t, lab, "saved", nil) })
			servers.Servers[1].IsDown.Store(false)
			MustSucceed(os.Remove(filepath.Join(servers.Roots[1], path)))
			PushTag(t, unaware, "unsaved", bkv.ErrCorrupt)
			if tables, _ := servers.ReplayRecord(0); !tables.Refs["tags/v1"].Head.IsZero() {
				t.Errorf("the restored server has v1 at %s, expected no tag", tables.Refs["tags/v1"].Head)
			}
		})
	}
}
