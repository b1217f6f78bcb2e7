package catchup

import (
	"context"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// A repeated move would get a higher sequence than the source's next one, and supersede it on both servers.
func TestTwoCopiersAppendEachMoveOfASalvageOnce(t *testing.T) {
	f := newFixture(t)
	pushes := f.pushChain(mainRef, 1)
	for range 2 {
		next := f.prepare(mainRef, pushes[len(pushes)-1])
		next.Kind, next.Head, next.Generation = commitlog.MoveHealing, pushes[0].Head, pushes[0].Generation
		pushes = append(pushes, f.push(next, 0))
	}
	first, second := f.newCopier(), f.newCopier()
	for _, c := range []*Copier{first, second} {
		c.target.SetError(replica.ErrUnadmitted) // A member in service gets only the last move of a salvage.
	}
	var once sync.Once
	first.AfterWindow = func(context.Context, int64) { once.Do(func() { MustSucceed(t, f.catchUp(second, mainRef)) }) }
	MustSucceed(t, f.catchUp(first, mainRef))
	f.expectMoves(mainRef, pushes...)
}
