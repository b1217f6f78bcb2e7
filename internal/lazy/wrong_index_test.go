package lazy_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/objectindex"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
)

// The index of one server has valid checksums and a valid cursor, but lacks every entry.
func TestWrongEntriesOfOneKeyIndexChangeNoAnswer(t *testing.T) {
	t.Parallel()
	for serverIndex := range 2 {
		ctx, f := t.Context(), startKeyFleet(t, 0)
		f.pushSteps(100)
		f.rebuildIndexes()
		directory := filepath.Dir(f.GlobFiles(serverIndex, "buckets/keys/manifest")[0])
		openIndex := func() *objectindex.Index {
			return MustReturn(objectindex.Open(ctx, local.NewUnsynced(filepath.Dir(directory), transport.Options{}), filepath.Base(directory),
				func(context.Context, objectindex.Cursor) (bool, error) { return true, nil }))
		}
		cursor := openIndex().GetCursor()
		MustSucceed(os.RemoveAll(directory))
		MustSucceed(openIndex().Add(ctx, objectindex.Cursor{}, cursor, []objectindex.Entry{{}}))
		f.compareAnswers(fmt.Sprint("wrong entries on server ", serverIndex))
	}
}

func TestKeyIndexAnswersBesideASilentPeer(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), startKeyFleet(t, 0)
	f.pushSteps(100)
	f.rebuildIndexes()
	var isSilent atomic.Bool
	clone := f.WithRequestHook(1, func(ctx context.Context, request transport.Request, send func(transport.Request) error) error {
		if isSilent.Load() {
			<-ctx.Done()
			return ctx.Err()
		}
		return send(request)
	}).OpenClone(true)
	isSilent.Store(true)
	for _, key := range tableKeys {
		if actual, expected := CollectItems(clone.LogKey(ctx, key, "main")), CollectItems(f.author.LogKey(ctx, key, "main")); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the log of %s has %d commits, expected %d", key, len(actual), len(expected))
		}
	}
}
