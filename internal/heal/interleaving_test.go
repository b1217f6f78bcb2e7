package heal_test

import (
	"context"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

var requestStride = flag.Int("request-stride", 96, "distance between the requests at which the members change; 1 tests every request")

// Before one request of an operation, a server fails, or an operator replaces it. The operation may fail, and must leave every saved push.
func TestOperationsSurviveAChangeOfTheMembersAtAnyRequest(t *testing.T) {
	t.Parallel()
	operations := map[string]func(context.Context, *lab){
		"step":   func(ctx context.Context, l *lab) { _ = RunMaintenanceStep(ctx, l.Repository) },
		"repair": func(ctx context.Context, l *lab) { _, _ = l.Repair(ctx, bkv.RepairOptions{}) },
		"verify": func(ctx context.Context, l *lab) {
			_, _ = l.VerifyRemote(ctx, "origin", bkv.VerifyRemoteOptions{Quick: true})
		},
		"gc":     func(ctx context.Context, l *lab) { _, _ = l.CollectRemoteGarbage(ctx, bkv.RemoteGCOptions{}) },
		"sync":   func(ctx context.Context, l *lab) { l.commit(1, 10); _, _ = l.Sync(ctx, bkv.SyncOptions{}) },
		"fetch":  func(ctx context.Context, l *lab) { _, _ = l.Fetch(ctx, bkv.FetchOptions{}) },
		"reflog": func(ctx context.Context, l *lab) { _, _ = l.ReadRecentReflog(ctx, "origin", 2) },
		"status": func(ctx context.Context, l *lab) { _, _ = l.GetRemoteStatus(ctx, "origin") },
	}
	for name, operation := range operations {
		for variant := range 4 {
			t.Run(fmt.Sprint(name, variant), func(t *testing.T) {
				t.Parallel()
				for requestIndex, isReached := int64(1+variant**requestStride/4), true; isReached; requestIndex += int64(*requestStride) {
					runInBubble(t, 2, func(t *testing.T, f *fixture) {
						isReached = f.changeMembersAt(requestIndex, variant%2, variant >= 2, operation)
					})
				}
			})
		}
	}
}

// changeMembersAt runs operation, and reports whether that has sent requestIndex requests. The server at serverIndex is then replaced
// or rejects every request.
func (f *fixture) changeMembersAt(requestIndex int64, serverIndex int, isReplaced bool, operation func(context.Context, *lab)) bool {
	var count atomic.Int64
	var isRunning atomic.Bool
	r := f.Remote
	for index := range f.Servers {
		r = r.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if isRunning.Load() {
				if current := count.Add(1); current == requestIndex && isReplaced {
					f.ReplaceDisk(serverIndex, "")
					_, _ = newOperator(f.Remote).Repair(f.T.Context(), bkv.RepairOptions{Admit: true, Start: true})
				} else if current >= requestIndex && !isReplaced && index == serverIndex {
					return transport.ErrRejected
				}
			}
			return send(request)
		})
	}
	client, writer := f.newLabOn(r, "client"), f.newLab("main")
	client.save(1)
	writer.save(1)
	writer.pushWithout(serverIndex)
	isRunning.Store(true)
	operation(f.T.Context(), client)
	isRunning.Store(false)
	delete(f.expected, "client")
	f.repair(bkv.RepairOptions{Admit: isReplaced}, nil)
	f.expectAlone(serverIndex)
	return count.Load() >= requestIndex
}
