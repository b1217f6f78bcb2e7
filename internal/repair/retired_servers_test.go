package repair_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRetiredServerStaysOutOfServiceWithoutDerivedFiles(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs[0], filepath.Join(t.TempDir(), "replacement")))
	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	MustSucceed(os.RemoveAll(filepath.Join(servers.Roots[0], "buckets")))

	_, _ = missed.PerformMaintenance(ctx, bkv.MaintenanceOptions{}) // It may report the retired server.
	CommitRandomValues(t, missed, "second", 1, 10)
	ExpectPush(t, missed, bkv.PushPartial, bkv.ErrPartial)
}

func TestOnlyAnExplicitAdmissionUndoesAReplacement(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped ", isWiped), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			ctx, lab := t.Context(), servers.CloneFrom()
			missed, _ := replaceSecondServer(servers, lab)
			if isWiped {
				servers.ReplaceDisk(1, "")
			}
			CommitKey(t, missed, "missed", "value")
			_, pushErr := missed.Push(ctx, bkv.PushOptions{})
			_, repairErr := missed.Repair(ctx, bkv.RepairOptions{})
			for _, err := range []error{pushErr, repairErr} {
				if !errors.Is(err, bkv.ErrPartial) || !strings.Contains(err.Error(), "set-url") || strings.Contains(err.Error(), "bkv repair") {
					t.Errorf("error = %v, expected ErrPartial that advises set-url and no repair", err)
				}
			}
			MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
			SaveNewCommit(t, lab, "second")

			ExpectRepair(t, missed, bkv.RepairOptions{Admit: true}, nil)
			expectRetired(t, lab, servers.CloneFrom())
		})
	}
}

func TestCopyOfTheOtherServerIsRefused(t *testing.T) {
	for _, hasOwnFormat := range []bool{false, true} {
		t.Run(fmt.Sprint("own format ", hasOwnFormat), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			ctx, lab, formatPath := t.Context(), servers.CloneFrom(), filepath.Join(servers.Roots[1], "format")
			PushCommits(t, lab, "saved", 5, 1)
			ownFormat, copied := MustReturn(os.ReadFile(formatPath)), servers.BackUp(0)
			MustSucceed(errors.Join(os.Remove(filepath.Join(copied, "format")), os.RemoveAll(filepath.Join(copied, "buckets"))))
			if servers.ReplaceDisk(1, copied); hasOwnFormat {
				MustSucceed(os.WriteFile(formatPath, ownFormat, 0o644))
			}

			PushPartially(t, lab, "first")
			_, _ = lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}) // It may report the copy.
			if _, err := lab.Repair(ctx, bkv.RepairOptions{Admit: true}); err == nil || !strings.Contains(err.Error(), "copy of the other server") {
				t.Errorf("repair = %v, expected it to refuse the copy", err)
			}
			PushPartially(t, lab, "second")
			servers.ReplaceDisk(1, "")
			ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
			servers.ExpectIntact(lab)
		})
	}
}
