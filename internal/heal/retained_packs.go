package heal

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/replica"
)

// retainedFileName has the packs that preceded a loss without an intact peer, although their file times follow its time. The clocks that
// date a loss can be slow.
const retainedFileName = "../retained-packs"

// recordLaterPacks precedes the snapshot that records a loss without an intact peer. It gives each of members the packs whose files
// on any of them are dated after that loss.
func (t *task) recordLaterPacks(ctx context.Context, members []*replica.Member) error {
	var mutex sync.Mutex
	var later []codec.ID
	_, now := t.session.GetTimeBounds()
	if err := t.runOn(ctx, members, func(ctx context.Context, m *replica.Member) error {
		names, err := m.Files.GetPacks().ListDirectoryNames(ctx)
		if err != nil {
			return err
		}
		return replica.RunParallel(ctx, names, func(ctx context.Context, name string) error {
			directory, err := m.Files.GetPacks().ListDirectory(ctx, name)
			mutex.Lock()
			defer mutex.Unlock()
			for packID, listed := range directory {
				if listed.FirstModTime.Unix() > now+replica.MaxClockSkew {
					later = append(later, packID)
				}
			}
			return err
		})
	}); err != nil || len(later) == 0 {
		return err
	}
	return t.runOn(ctx, members, func(ctx context.Context, m *replica.Member) error {
		stored, err := readDerivedFile[[]codec.ID](ctx, m, retainedFileName)
		if err != nil {
			return err
		}
		all := slices.SortedFunc(slices.Values(slices.Concat(stored, later)), func(a, b codec.ID) int { return bytes.Compare(a[:], b[:]) })
		return writeDerivedFile(ctx, m, retainedFileName, slices.Compact(all))
	})
}

// readLaterPacks returns what recordLaterPacks has stored on any member in service.
func (t *task) readLaterPacks(ctx context.Context) (map[codec.ID]bool, error) {
	var stored [2][]codec.ID
	var err error
	if t.session.MayHaveLostMarks() {
		err = t.runOn(ctx, t.session.ListUsable(), func(ctx context.Context, m *replica.Member) (err error) {
			stored[m.GetIndex()], err = readDerivedFile[[]codec.ID](ctx, m, retainedFileName)
			return err
		})
	}
	isLater := map[codec.ID]bool{}
	for _, packID := range slices.Concat(stored[:]...) {
		isLater[packID] = true
	}
	return isLater, err
}
