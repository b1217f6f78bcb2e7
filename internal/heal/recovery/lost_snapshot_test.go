package recovery_test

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

// The admitting repository has never read a snapshot, so only the format files identify the remote.
func TestAdmissionNeedsNoSnapshot(t *testing.T) {
	for _, lostPattern := range []string{"store-*/state", "store-*"} {
		for serverCount := 1; serverCount <= 2; serverCount++ {
			t.Run(fmt.Sprint(lostPattern, " of ", serverCount), func(t *testing.T) {
				servers := startRemote(t, serverCount)
				lab := servers.CloneFrom()
				SaveNewCommit(t, lab, "first")
				expectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil) // The lab's snapshot has a higher version than the new one.
				head := SaveNewCommit(t, lab, "second")
				for index := range serverCount {
					for _, path := range MustReturn(filepath.Glob(filepath.Join(servers.Roots[index], lostPattern))) {
						MustSucceed(os.RemoveAll(path))
					}
				}
				operator := MustReturn(bkv.Init(t.TempDir(), servers.Options))
				defer operator.Close()
				MustSucceed(operator.AddRemote(t.Context(), "origin", servers.URLs...))

				if _, err := operator.Repair(t.Context(), bkv.RepairOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
					t.Fatalf("Repair without Admit = %v, expected ErrCorrupt", err)
				}
				expectRepair(t, operator, bkv.RepairOptions{Admit: true, SingleServer: serverCount == 1}, nil)
				if lostPattern != "store-*" {
					ExpectRevision(t, servers.CloneFrom(), "main", head)
				}
				SaveNewCommit(t, lab, "third")
				servers.ExpectIntact(lab)
			})
		}
	}
}

// The admission cannot know that the remote is a pair, so it needs SingleServer. If that is wrong, the labs must save no push on one server, and must learn the remedy.
func TestAdmissionOfOneURLWithoutASnapshotCanBeUndone(t *testing.T) {
	for _, lostPattern := range []string{"store-*/state", "store-*"} {
		for lostIndex := range 2 {
			t.Run(fmt.Sprint(lostPattern, " of server ", lostIndex), func(t *testing.T) {
				servers := startRemote(t, 2)
				lab := servers.CloneFrom()
				SaveNewCommit(t, lab, "first")
				deleteFiles := func(pattern string) {
					for _, path := range MustReturn(filepath.Glob(filepath.Join(servers.Roots[lostIndex], pattern))) {
						MustSucceed(os.RemoveAll(path))
					}
				}
				deleteFiles(lostPattern)
				operator := MustReturn(bkv.Init(t.TempDir(), servers.Options))
				defer operator.Close()
				MustSucceed(operator.AddRemote(t.Context(), "origin", servers.URLs[lostIndex]))
				expectRepair(t, operator, bkv.RepairOptions{Admit: true}, bkv.ErrInvalid)
				expectRepair(t, operator, bkv.RepairOptions{SingleServer: true}, nil)

				CommitKey(t, lab, "second", "1")
				if _, err := lab.Push(t.Context(), bkv.PushOptions{}); !strings.Contains(fmt.Sprint(err), servers.URLs[lostIndex]+" has been admitted without") {
					t.Fatalf("Push = %v, expected the remedy", err)
				}
				deleteFiles("store-*")
				expectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
				SaveNewCommit(t, lab, "third")
				servers.ExpectIntact(lab)
			})
		}
	}
}
