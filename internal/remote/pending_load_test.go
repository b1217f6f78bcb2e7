package remote

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestLongTailMovesToACheckpointBeyondIt(t *testing.T) {
	ctx, server := t.Context(), createLocalServer(t, 1)
	MustSucceed(t, server.writeCheckpoint(ctx))
	_, err := server.BeginLoad(ctx, lengthlog.Selection{}, true)
	MustSucceed(t, err)
	growRecord(t, server, 2*ReadWindow)
	MustSucceed(t, loadNewSession(t, server).writeCheckpoint(ctx))
	expectReadSize(t, server, ReadWindow+4096, func() error { return server.AppendBarrier(ctx) })
	if offset := server.GetDurableSummary().Position.Offset; offset < 2*ReadWindow || len(server.GetProvisionalRecords()) > 0 {
		t.Errorf("the durable prefix ends at offset %d; expected the end of the record", offset)
	}
}

func TestRenewedLoadDetectsALossAfterItsAnchorCheck(t *testing.T) {
	ctx, server := t.Context(), createLocalServer(t, 1)
	restoredSize := server.GetSummary().Position.Offset
	MustSucceed(t, server.AppendBarrier(ctx))
	_, err := server.BeginLoad(ctx, lengthlog.Selection{}, true)
	MustSucceed(t, err)

	// The new checkpoint is beyond the lost entry, so only another anchor check shows the loss.
	MustSucceed(t, os.Truncate(filepath.Join(server.URL, LengthsPath), restoredSize))
	growRecord(t, server, 4096)
	MustSucceed(t, loadNewSession(t, server).writeCheckpoint(ctx))
	server.view.loadedAt = time.Now().Add(-maxAdvanceAge)
	MustSucceed(t, server.RenewPendingLoad(ctx))
	if err := server.Refresh(ctx); !IsLoss(err) {
		t.Errorf("Refresh returned %v; expected a LossError", err)
	}
}
