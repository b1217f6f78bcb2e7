package recovery_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// delayingHandler holds up the goroutine that logs message.
type delayingHandler struct {
	slog.Handler
	message string
}

func (delayingHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h delayingHandler) Handle(_ context.Context, record slog.Record) error {
	if record.Message == h.message {
		time.Sleep(500 * time.Millisecond)
	}
	return nil
}

// The early upload takes the first server out of use before the first round starts, so no step of that round runs on it.
func TestPushEndsIfItsEarlyUploadFindsALossBeforeTheFirstRound(t *testing.T) {
	servers := NewLocal(t, 2).UseSmallPacks()
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	backup := servers.BackUp(0)
	SaveNewCommit(t, lab, "second")
	servers.RestoreFiles(0, backup, "packs/*.data")
	CommitRandomValues(t, lab, "third", 1, 100)
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(delayingHandler{slog.DiscardHandler, "push planned"}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if result, err := lab.Push(ctx, bkv.PushOptions{}); result.Status != bkv.PushPartial || !errors.Is(err, bkv.ErrPartial) {
		t.Errorf("the push is %q: %v, expected %q", result.Status, err, bkv.PushPartial)
	}
}
