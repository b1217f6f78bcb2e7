package remote

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// growRecord appends at least length bytes of entries, as other clients would.
func growRecord(t *testing.T, server *Server, length int) {
	var entries []byte
	for len(entries) < length {
		encoded, err := (&lengthlog.Entry{Kind: lengthlog.KindBarrier, Nonce: server.GenerateID()}).Encode()
		MustSucceed(t, err)
		entries = append(entries, encoded...)
	}
	MustSucceed(t, server.Client.Append(t.Context(), LengthsPath, entries))
}

func expectReadSize(t *testing.T, server *Server, maxByteCount int64, read func() error) {
	t.Helper()
	before := server.GetCounters()
	MustSucceed(t, read())
	if byteCount := server.GetCounters().Subtract(before).IndexBytes; byteCount > maxByteCount {
		t.Errorf("%d bytes were read, expected at most %d", byteCount, maxByteCount)
	}
}

func TestLongTailIsReadOnce(t *testing.T) {
	const tailLength = 3 * ReadWindow / 2
	ctx, server := t.Context(), createLocalServer(t, 1)
	MustSucceed(t, server.writeCheckpoint(ctx))
	growRecord(t, server, tailLength)
	expectReadSize(t, server, tailLength+4096, func() error { return server.Load(ctx, lengthlog.Selection{}) })
	if length := server.GetTailLength(); length < tailLength {
		t.Errorf("the view has a tail of %d bytes, expected at least %d", length, tailLength)
	}
}

func TestOldPendingLoadMovesToTheLatestCheckpoint(t *testing.T) {
	ctx, server := t.Context(), createLocalServer(t, 1)
	_, err := server.BeginLoad(ctx, lengthlog.Selection{}, true)
	MustSucceed(t, err)
	growRecord(t, server, 200<<10)
	MustSucceed(t, loadNewSession(t, server).writeCheckpoint(ctx))
	server.view.loadedAt = time.Now().Add(-maxAdvanceAge)
	MustSucceed(t, server.RenewPendingLoad(ctx))
	expectReadSize(t, server, 4096, func() error { return server.Refresh(ctx) })
}

func TestSupersededCheckpointsAreKeptWhileRecent(t *testing.T) {
	ctx, server := t.Context(), createLocalServer(t, 1)
	writeAndExpectCount := func(writeCount, expectedCount int) (names []string) {
		for range writeCount {
			MustSucceed(t, server.AppendBarrier(ctx))
			MustSucceed(t, server.writeCheckpoint(ctx))
		}
		names, err := server.listCheckpoints(ctx)
		if err != nil || len(names) != expectedCount {
			t.Fatalf("listCheckpoints returned %d names and %v, expected %d", len(names), err, expectedCount)
		}
		return names
	}
	for _, name := range writeAndExpectCount(maxKeptCount+1, maxKeptCount) {
		MustSucceed(t, os.Chtimes(filepath.Join(server.URL, BucketsDirectory, name), time.Time{}, time.Now().Add(-2*keptDuration)))
	}
	writeAndExpectCount(1, minKeptCount)
}

func TestPairActivityCheckReadsOnlyTheLatestEntries(t *testing.T) {
	server := createLocalServer(t, 2)
	hasActivity := server.NewPairActivityCheck()
	checkActivity := func() error {
		_, err := hasActivity(t.Context())
		return err
	}
	MustSucceed(t, checkActivity())
	growRecord(t, server, 200<<10)
	expectReadSize(t, server, 9<<10, checkActivity)
	expectReadSize(t, server, 1<<10, checkActivity)
}
