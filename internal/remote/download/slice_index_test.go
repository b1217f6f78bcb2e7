package download_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend/legacy"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestSliceIndexFindsSlicesThatWereUnreadableWhenItWasExtended(t *testing.T) {
	for _, extension := range []string{".index", ".data"} {
		t.Run(extension, func(t *testing.T) {
			ctx, servers := t.Context(), StartWithSmallPacks(t, 1)
			lab := servers.CloneFrom()
			var commits []lengthlog.ID
			for pushIndex := range 12 {
				for commitIndex := range 30 { // too many to embed in the header
					commits = append(commits, remote.GetCommitID(CommitKey(t, lab, "key", fmt.Sprint(pushIndex, commitIndex))))
				}
				ExpectPush(t, lab, bkv.PushSaved, nil)
			}
			var isUnreadable atomic.Bool
			maintainer := servers.WithReadHook(0, func(path string) error {
				if isUnreadable.Load() && strings.HasSuffix(path, extension) {
					return transport.ErrUnreadable
				}
				return nil
			}).CloneFrom()
			AdjustEnvironment(&GetOptions(maintainer).Remote, func(environment *remote.Environment) {
				environment.Sizes.CheckpointInterval = 1
			})
			session := MustReturn(OpenSession(maintainer, ""))
			defer session.Close()
			MustSucceed(legacy.LoadServers(ctx, session))
			server := session.ListServers()[0]
			tables := MustReturn(server.ResolveDurable(ctx))

			isUnreadable.Store(true)
			if !MustReturn(MustReturn(download.OpenSliceIndex(ctx, server)).Extend(ctx)) {
				t.Fatal("Extend stored no run")
			}
			isUnreadable.Store(false)
			index := MustReturn(download.OpenSliceIndex(ctx, server))
			MustSucceed(index.LoadRecent(ctx, server.GetSummary().Position.Offset))
			for batch := range slices.Chunk(commits, len(commits)/2) {
				if found := MustReturn(index.Find(ctx, batch, tables)); len(found) != len(batch) {
					t.Errorf("the index has %d of %d commits", len(found), len(batch))
				}
			}
		})
	}
}
