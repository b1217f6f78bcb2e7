package bkv

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

func TestDiffListsNoStagedChangeWhileTheHeadMoves(t *testing.T) {
	ctx, repository := t.Context(), mustReturn(Init("/repository", Options{Author: "tester", fileSystem: vfs.NewMemory()}))
	defer repository.Close()
	commitKey(t, repository, "key", "0")
	mustReturn(repository.SwitchToNewBranch(ctx, "1", "HEAD"))
	commitKey(t, repository, "key", "1")
	mustReturn(repository.CreateBranch(ctx, "0", "main"))
	var hasEnded atomic.Bool
	var switches sync.WaitGroup
	defer switches.Wait()
	switches.Go(func() {
		defer hasEnded.Store(true)
		for index := range 3000 {
			mustReturn(repository.Switch(ctx, fmt.Sprint(index%2)))
		}
	})
	for !hasEnded.Load() {
		changes := collectItems(repository.Diff(ctx, "HEAD", Staged, ""))
		if contents := collectItems(repository.DiffContents(ctx, "HEAD", Staged, "", ContentOptions{})); len(changes)+len(contents) > 0 {
			t.Fatalf("with nothing staged, the differences are %v and %v", changes, contents)
		}
	}
}
