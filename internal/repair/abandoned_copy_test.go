package repair_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestInterruptedCopiesDoNotAccumulateOnAStaleServer(t *testing.T) {
	servers := startStrictRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	operator := servers.WithAppendHook(1, func(path string, data []byte) error {
		if strings.HasSuffix(path, ".data") {
			return errors.Join(os.WriteFile(filepath.Join(servers.Roots[1], path), data, 0o644), errKilled)
		}
		return nil
	}).CloneFrom()
	lostPacks := servers.GlobFiles(1, "packs/*.data")
	servers.EditFiles(1, remote.LengthsPath, func([]byte) []byte { return nil })
	for range 3 {
		if _, err := operator.Repair(t.Context(), bkv.RepairOptions{Quick: true}); !errors.Is(err, errKilled) {
			t.Fatalf("repair = %v, expected it to be killed during its copy", err)
		}
		packs, expired := servers.GlobFiles(1, "packs/*.data"), time.Now().Add(-24*time.Hour)
		if len(packs) != len(lostPacks)+1 {
			t.Fatalf("the server has the packs %v, expected %v and the last copy", packs, lostPacks)
		}
		for _, path := range slices.Concat(servers.GlobFiles(1, "packs/*.*"), servers.GlobFiles(1, "locks/*")) {
			MustSucceed(os.Chtimes(path, expired, expired))
		}
	}
	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	for _, path := range lostPacks {
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
			t.Errorf("%s, whose entries were lost, is deleted", path)
		}
	}
	servers.ExpectIntact(lab)
}
