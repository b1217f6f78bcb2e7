package bkv_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The limits are far below one round trip for each version, branch or append-only file.
func TestReportsOfALazyCloneReadInBatches(t *testing.T) {
	const count, maxRoundTripCount = 150, 75
	servers, logs := StartLocal(t, 1), t.TempDir()
	writer := servers.CloneFrom()
	CommitKeys(t, writer, "runs", 0, 3000)
	for index := range count {
		CommitKey(t, writer, "gains.csv", fmt.Sprintf("channel,gain\nch1,%d\nch2,0\n", index))
		MustSucceed(os.WriteFile(filepath.Join(logs, fmt.Sprint(index, ".log")), fmt.Appendln(nil, "line", index), 0o666))
	}
	MustReturn(writer.ImportDirectory(t.Context(), logs, bkv.ImportOptions{Prefix: "logs/", AppendOnly: []string{"*.log"}}))
	MustReturn(writer.Commit(t.Context(), "logs"))
	ExpectPush(t, writer, bkv.PushSaved, nil)
	query := bkv.CellQuery{Key: "gains.csv", CellLocation: bkv.CellLocation{Row: []string{"ch1"}, Column: "gain"}}
	openHead := func(t *testing.T, r *bkv.Repository) *bkv.Snapshot {
		return MustReturn(r.OpenSnapshot(t.Context(), "HEAD"))
	}
	for name, countItems := range map[string]func(*testing.T, *bkv.Repository) int{
		"cell log": func(t *testing.T, r *bkv.Repository) int {
			return len(MustReturn(r.LogCell(t.Context(), query, bkv.LogFilter{}, "HEAD")))
		},
		"blame": func(t *testing.T, r *bkv.Repository) int {
			return 1 + MustReturn(strconv.Atoi(*MustReturn(openHead(t, r).Blame(t.Context(), query))[0].Value))
		},
		"prefix log": func(t *testing.T, r *bkv.Repository) int {
			return len(CollectItems(r.LogFiltered(t.Context(), bkv.LogFilter{Prefixes: []string{"gains"}}, "HEAD")))
		},
		"usage": func(t *testing.T, r *bkv.Repository) int {
			return int(CollectItems(openHead(t, r).MeasureUsage(t.Context(), "logs/", 0))[0].KeyCount)
		},
		"level": func(t *testing.T, r *bkv.Repository) int {
			return len(MustReturn(openHead(t, r).ListLevel(t.Context(), "logs/")))
		},
		"diff": func(t *testing.T, r *bkv.Repository) int {
			return len(CollectItems(r.Diff(t.Context(), "HEAD~1", "HEAD", "")))
		},
	} {
		roundTripCount, _ := servers.MeasureOnSlowLink(t, servers.CloneLazily(), func(t *testing.T, clone *bkv.Repository) {
			if actual := countItems(t, clone); actual != count {
				t.Errorf("%s: found %d items, expected %d", name, actual, count)
			}
		})
		if t.Log(name, roundTripCount); roundTripCount > maxRoundTripCount {
			t.Errorf("%s took %d round trips, expected at most %d", name, roundTripCount, maxRoundTripCount)
		}
	}
}
