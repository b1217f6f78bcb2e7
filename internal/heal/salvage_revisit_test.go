package heal_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Two moves name one slice, and are in different batches of a salvage. Another healer restores that slice at each read in turn.
func TestSliceThatIsRestoredDuringASalvageKeepsItsObjects(t *testing.T) {
	t.Parallel()
	for readNumber, isRestored := int64(1), true; isRestored && !t.Failed(); readNumber++ {
		runInBubble(t, 1, func(t *testing.T, f *fixture) {
			AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.WalkMoveCount = 1 })
			author := f.newLab("main")
			path, _ := f.findValue(0, author.getValue(author.save(1)))
			MustReturn(author.Push(t.Context(), bkv.PushOptions{Branches: []string{"main:other"}}))
			intact := MustReturn(os.ReadFile(path))
			editFile(path, func(data []byte) []byte { return make([]byte, len(data)) })
			var readCount atomic.Int64
			operator := newOperator(f.WithReadHook(0, func(readPath string) error {
				if strings.HasSuffix(readPath, filepath.Base(path)) && readCount.Add(1) == readNumber {
					editFile(path, func([]byte) []byte { return intact })
				}
				return nil
			}))
			_, _ = operator.Repair(t.Context(), bkv.RepairOptions{}) // It fails if the slice is restored too late.
			if isRestored = readCount.Load() >= readNumber; isRestored {
				f.repair(bkv.RepairOptions{}, nil)
				f.verify(false, nil)
			}
		})
	}
}
