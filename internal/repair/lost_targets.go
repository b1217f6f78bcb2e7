package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

const maxBaselessTargetCount = 1000

// baselessTargets has the first maxBaselessTargetCount objects that are stored as a delta whose base has no intact copy.
type baselessTargets struct {
	mutex  sync.Mutex
	hashes []object.Hash
}

func (b *baselessTargets) addTarget(hash object.Hash) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.hashes) < maxBaselessTargetCount && !slices.Contains(b.hashes, hash) {
		b.hashes = append(b.hashes, hash)
	}
}

// reportLostTargets warns of those of s.baselessTargets that have no other copy. Their uploads pass the closure check, so no
// problem names them.
func (s *step) reportLostTargets(ctx context.Context) error {
	hashes := slices.SortedFunc(slices.Values(s.baselessTargets.hashes), object.Hash.Compare)
	if err := s.local.Reader.Prefetch(ctx, hashes); err != nil && !remote.IsUnavailable(err) {
		return err
	}
	lost, err := fetch.ListAbsent(s.local.Store, hashes)
	for _, hash := range lost {
		s.session.Members[0].Warnf("object %s cannot be read, as it is a delta against a lost object", hash)
	}
	return err
}
