package push_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestPushRestoresALostValueThatIsWrittenAgain(t *testing.T) {
	for _, test := range []struct {
		size            int
		isLazy, commits bool
	}{{1000, false, false}, {1000, true, true}, {600_000, true, false}, {600_000, false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			ctx, servers, content := t.Context(), NewLocal(t, 2), string(generateBytes(1, test.size))
			servers.Options.Remote.AllowPartial = false
			author := servers.CloneFrom()
			CommitKey(t, author, "lost", content)
			CommitKey(t, author, "later", "text") // A branch leaves a head that has lost a value of its own.
			ExpectPush(t, author, bkv.PushSaved, nil)
			operator := servers.CloneLazily()
			for index := range servers.URLs {
				CorruptValue(t, servers.GlobFiles(index, "packs/*.data"), content[100:132])
			}
			ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)

			writer := servers.OpenClone(test.isLazy)
			MustSucceed(writer.PutBytes(ctx, "lost", []byte(content)))
			if test.commits {
				CommitKey(t, writer, "note", "text")
			}
			MustReturn(writer.Push(ctx, bkv.PushOptions{}))
			for _, url := range servers.URLs {
				ExpectValue(t, servers.CloneFrom(url), "origin/main", "lost", content)
			}
			ExpectValue(t, servers.CloneLazily(), "origin/main", "lost", content)
			expectEqual(t, "the bytes of the next push", ExpectPush(t, writer, bkv.PushUpToDate, nil).DataBytes, 0)
		})
	}
}
