package lazy_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

const longHistoryLength = 600

// commitLongHistory makes longHistoryLength commits whose history a lazy clone defers, and returns the last.
func commitLongHistory(t *testing.T, repository *bkv.Repository, seed byte) bkv.Hash {
	random, message := rand.NewChaCha8([32]byte{seed}), make([]byte, 1000)
	var lines strings.Builder
	for index := range longHistoryLength {
		MustReturn(random.Read(message))
		fmt.Fprintf(&lines, `{"key": "counter", "value": "%d %d"}`+"\n"+`{"commit": "%x"}`+"\n", seed, index, message)
	}
	MustReturn(repository.ImportJSONLines(t.Context(), strings.NewReader(lines.String()), bkv.ImportOptions{}))
	return MustReturn(repository.Resolve(t.Context(), "HEAD"))
}

func TestLongHistoryIsNotDownloadedOneCommitAtATime(t *testing.T) {
	const maxRequestCount = longHistoryLength / 2
	servers := StartMetered(t)
	ctx, author := t.Context(), servers.CloneFrom()
	expectBulkDownload := func(name string, run func()) {
		if requestCount, _ := servers.CountReads(run); requestCount > maxRequestCount {
			t.Errorf("%s made %d requests, expected at most %d", name, requestCount, maxRequestCount)
		}
	}
	commitLongHistory(t, author, 0)
	ExpectPush(t, author, bkv.PushSaved, nil)
	lazy, full := servers.OpenClone(true), servers.OpenClone(false)
	commitLongHistory(t, author, 1)
	ExpectPush(t, author, bkv.PushSaved, nil)
	MustReturn(lazy.Fetch(ctx, bkv.FetchOptions{}))
	expectBulkDownload("the push of a branch that is behind", func() { ExpectPush(t, lazy, bkv.PushUpToDate, nil) })

	head := commitLongHistory(t, author, 2)
	servers.Servers[1].IsDown.Store(true)
	if _, err := author.Push(ctx, bkv.PushOptions{}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("Push = %v, expected ErrPartial", err)
	}
	servers.Servers[1].IsDown.Store(false)
	expectBulkDownload("the listing", func() {
		if refs := MustReturn(full.ListRemote(ctx, "origin")).Branches; len(refs) != 1 || refs[0].Commit != head {
			t.Errorf("the listing is %v, expected only the head %s", refs, head)
		}
	})
	expectBulkDownload("the date lookup", func() {
		if _, err := full.Resolve(ctx, "main@{now}"); err == nil || !strings.Contains(err.Error(), head.String()[:12]) {
			t.Errorf("Resolve = %v, expected it to name the absent commit %s", err, head)
		}
	})
	expectBulkDownload("the lazy clone", func() { ExpectRevision(t, servers.OpenClone(true), "origin/main", head) })
	expectBulkDownload("the lazy fetch", func() { MustReturn(lazy.Fetch(ctx, bkv.FetchOptions{})) })
	ExpectRevision(t, lazy, "origin/main", head)
}
