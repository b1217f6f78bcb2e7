package upload

import (
	"context"
	"sync"

	"github.com/cuvela/bkv/internal/object"
)

// plannedBytes is the total that an upload has reported: the larger of what it has collected into
// slices, and what a count that runs ahead of it has found. It is safe for concurrent use.
type plannedBytes struct {
	mutex              sync.Mutex
	collected, counted int64
}

// add adds to both sums, and returns the growth of the total.
func (p *plannedBytes) add(collected, counted int64) int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := max(p.collected, p.counted)
	p.collected, p.counted = p.collected+collected, p.counted+counted
	return max(p.collected, p.counted) - previous
}

// startCount sums the sizes of the objects of steps in the background, so that the total is known long
// before a large upload ends. The returned function stops it, and withdraws what was not collected.
func (s *sender) startCount(ctx context.Context, steps []*planStep) (stop func()) {
	u := s.upload
	store, hasSizes := u.local.Store.(interface {
		GetRecordSize(hash object.Hash) (int, error)
	})
	if !hasSizes {
		return func() {}
	}
	report := func(counted int64) { u.server.ReportProgress(0, u.planned.add(0, counted)) }
	ctx, cancel := context.WithCancel(ctx)
	var count sync.WaitGroup
	count.Go(func() {
		covered := coveredSet{}
		for _, step := range steps {
			// The upload makes the same walk, and reports any error.
			_ = s.walkUnsent(ctx, u.local.Reader, step.commits, map[int32]bool{}, s.newReuseSelector(), covered, func(next unsentObject) error {
				if next.deltaRecord != nil || !next.required.IsZero() {
					report(int64(len(next.deltaRecord)))
				} else if size, err := store.GetRecordSize(next.hash); err == nil { // a lazy clone may lack the object
					report(int64(size))
				}
				return ctx.Err()
			})
		}
	})
	return func() {
		cancel()
		count.Wait()
		report(u.planned.collected - u.planned.counted)
	}
}
