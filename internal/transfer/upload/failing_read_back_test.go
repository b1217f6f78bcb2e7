package upload_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// The older copy of the value is behind 200 pushes that no index covers, so its lookup is a long search.
func TestPushEndsIfTheReadsOfItsReadBackKeepFailing(t *testing.T) {
	for name, failRead := range map[string]func(ctx context.Context, number int64) error{
		"every read is reset": func(context.Context, int64) error { return errReset },
		"every read hangs":    func(ctx context.Context, _ int64) error { <-ctx.Done(); return ctx.Err() },
		"unreadable sectors":  func(context.Context, int64) error { return transport.ErrUnreadable },
		"nine reads in ten are reset": func(_ context.Context, number int64) error {
			return map[bool]error{true: errReset}[number%10 != 0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				author, content := r.CloneThrough(NewFastLink()), generateValue(1, 1_500_000)
				CommitKey(t, author, "log", content)
				PushCommits(t, author, "later", 200, 1)
				lab := r.WithLinks(NewFastLink()).OpenClone(true)
				CommitKey(t, lab, "log", string(MustReturn(lab.Get(t.Context(), "main", "log")))+"line")
				var readCount atomic.Int64
				startTime := time.Now()
				result, err := pushWithHook(t.Context(), r, lab, func(ctx context.Context, request transport.Request, send func(transport.Request) error) error {
					if request.Operation == transport.OperationRead && strings.Contains(request.Path, "/packs/") && request.Length > slice.MarkerSize {
						if err := failRead(ctx, readCount.Add(1)); err != nil {
							return err
						}
					}
					return send(request)
				})
				if elapsed := time.Since(startTime); elapsed > 2*time.Minute || err != nil && !errors.Is(err, bkv.ErrPartial) || readCount.Load() == 0 {
					t.Errorf("push = %q, %v after %s and %d reads; expected it on a server within 2 minutes", result.Status, err, elapsed, readCount.Load())
				}
			})
		})
	}
}
