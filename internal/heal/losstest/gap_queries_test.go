package losstest

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// One author makes a commit each hour, and the third is lost.
func TestKeyLogAndRevertAfterTheAcceptedLossOfACommit(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers, start := t.Context(), startRemote(t, 2), time.Now().Add(-24*time.Hour).Truncate(time.Second)
		getHour := func(hour int) time.Time { return start.Add(time.Duration(hour) * time.Hour) }
		now := start
		servers.Options.Author, servers.Options.GetTime = "lab", func() time.Time { return now }
		writer := servers.CloneFrom()
		var commits []bkv.Hash
		for hour, key := range []string{"a", "b", "c", "d", "e"} {
			now = getHour(hour)
			commits = append(commits, CommitKey(t, writer, key, "1"))
		}
		now = time.Now()
		ExpectPush(t, writer, bkv.PushSaved, nil)
		corruptObject(servers, commits[2], 0, 1)
		acceptLoss(servers)

		reader := servers.NewClone(t, isLazy)
		if logged := CollectItems(reader.LogKey(ctx, "a", "HEAD")); len(logged) != 1 || logged[0].Hash != commits[0] {
			t.Errorf("the log of an intact key is %v, expected %s", logged, commits[0])
		}
		revertHours := func(since, until int) error {
			_, err := reader.RevertSelection(ctx, bkv.CommitSelection{Author: "lab", Since: getHour(since), Until: getHour(until)}, bkv.PickOptions{})
			return err
		}
		if err := revertHours(1, 2); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("the revert of a period with the lost commit returned %v, expected ErrInvalid", err)
		}
		MustSucceed(revertHours(4, 4))
		MustSucceed(revertHours(0, 0))
	})
}
