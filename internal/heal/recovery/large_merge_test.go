package recovery_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/merge"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
)

// Both heads change every value, so the merge creates more bytes than a slice can have.
func TestMemberReturnsIfTheMergeOfItsHeadExceedsASlice(t *testing.T) {
	const valueCount, valueSize = 1100, slice.MaxLength / 1024
	servers := startRemote(t, 2)
	commitLines := func(lab *bkv.Repository, seed byte) bkv.Hash {
		random, data := rand.NewChaCha8([32]byte{seed}), make([]byte, valueSize/2)
		for index := range valueCount {
			MustReturn(random.Read(data))
			MustSucceed(lab.Put(t.Context(), fmt.Sprint(index, ".log"), strings.NewReader(base64.StdEncoding.EncodeToString(data)+"\n")))
		}
		return CommitKey(t, lab, merge.RulesKey, `rule = [{pattern = "*.log", merge = "set"}]`)
	}
	var saved bkv.Hash
	unaware := restoreFirstServerDuringOutage(t, servers, func(lab *bkv.Repository) {
		saved = commitLines(lab, 1)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	})
	unsaved := commitLines(unaware, 2)
	ExpectPush(t, unaware, bkv.PushPartial, bkv.ErrPartial)
	servers.Servers[1].IsDown.Store(false)
	servers.RunMaintenanceStep()
	servers.ExpectHeads(0, map[string]bkv.Hash{"main": saved, fmt.Sprintf("recovered/main-%.8s", unsaved): unsaved})
	SaveNewCommit(t, servers.CloneFrom(), "next")
}
