package losstest

import (
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/heal"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func drawIncompressibleValue() string {
	value := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It cannot fail.
	return string(value)
}

func TestSecondLossOfARestoredValueIsNoAcceptedLoss(t *testing.T) {
	for _, deletesFile := range []bool{false, true} {
		servers := NewLocal(t, 2)
		lab, value := servers.NewClone(t, false), drawIncompressibleValue()
		CommitKey(t, lab, "result", value)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		SaveNewCommit(t, lab, "later")
		operator := servers.NewClone(t, true)
		damageValue := func(index int, deletesFile bool) {
			for _, path := range servers.GlobFiles(index, "packs/*") {
				if data := string(MustReturn(os.ReadFile(path))); strings.Contains(data, value) && deletesFile {
					MustSucceed(os.Remove(path))
				} else if strings.Contains(data, value) {
					MustSucceed(os.WriteFile(path, []byte(strings.ReplaceAll(data, value, strings.Repeat("x", len(value)))), 0o600))
				}
			}
		}
		damageValue(0, false)
		damageValue(1, false)
		ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
		ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
		MustReturn(operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}))

		damageValue(0, deletesFile)
		if _, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) || errors.Is(err, heal.ErrOnlyAcceptedLosses) {
			t.Errorf("the verification returns %v, expected a new corruption", err)
		}
		damageValue(1, deletesFile)
		ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
		ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
		ExpectValue(t, servers.NewClone(t, false), "origin/main", "result", value)
	}
}
