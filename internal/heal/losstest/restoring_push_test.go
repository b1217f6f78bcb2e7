package losstest

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// restoreValuesByPushes lets two clones each restore one value of loseValue, without a commit. The pushes race, so neither links to the other.
func restoreValuesByPushes(t *testing.T, servers *Remote, values map[string]string) {
	first := servers.CloneFrom()
	pushFirst := sync.OnceFunc(func() { MustReturn(first.Push(t.Context(), bkv.PushOptions{})) })
	second := servers.WithAppendHook(0, func(path string, data []byte) error {
		if IsEntryAppend(path, data) {
			pushFirst()
		}
		return nil
	}).CloneFrom()
	MustSucceed(first.PutBytes(t.Context(), "lost", []byte(values["lost"])))
	MustSucceed(second.PutBytes(t.Context(), "other", []byte(values["other"])))
	MustReturn(second.Push(t.Context(), bkv.PushOptions{}))
	for key, content := range values {
		ExpectValue(t, servers.CloneFrom(), "main", key, content)
	}
}

func TestRestoredServerGetsThePushesThatHaveRestoredValues(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			servers, values := startRemote(t, 2), map[string]string{"lost": getVersion("lost"), "other": getVersion("other")}
			loseValue(t, servers, values["lost"], true)
			backup := servers.BackUp(index)
			restoreValuesByPushes(t, servers, values)
			servers.ReplaceDisk(index, backup)
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
			servers.ReplaceDisk(1-index, "")
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
			for key, content := range values {
				ExpectValue(t, servers.CloneFrom(), "main", key, content)
			}
		})
	}
}

func TestCopyGetsThePushesThatHaveRestoredValues(t *testing.T) {
	servers, offsite, values := startRemote(t, 2), newRemote(t, 1), map[string]string{"lost": getVersion("lost"), "other": getVersion("other")}
	loseValue(t, servers, values["lost"], true)
	MustReturn(bkv.CopyRemote(t.Context(), servers.URLs, offsite.URLs, bkv.CopyOptions{}, bkv.RemoteOptions{}))
	restoreValuesByPushes(t, servers, values)
	MustReturn(bkv.CopyRemote(t.Context(), servers.URLs, offsite.URLs, bkv.CopyOptions{}, bkv.RemoteOptions{}))
	for key, content := range values {
		ExpectValue(t, offsite.CloneFrom(), "main", key, content)
	}
}
