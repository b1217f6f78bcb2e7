package reliable

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/failure"
)

func TestRequestContinuesTheWaitOfAnUnansweredOne(t *testing.T) {
	const firstWait = 20 * time.Second
	for name, newRequest := range map[string]func(*testing.T) func(context.Context) error{
		"serial": func(t *testing.T) func(context.Context) error {
			client := (&observableServer{dialStalls: []stall{proxyBlackHole}}).newMonitor(t).Server
			return func(ctx context.Context) error { return client.Mkdir(ctx, "lock") }
		},
		"hedged": func(t *testing.T) func(context.Context) error {
			client := newTestClient(t, &scriptedServer{read: func(ctx context.Context, _, _ int64) ([]byte, error) { return nil, Sleep(ctx, forever) }})
			return func(ctx context.Context) error {
				_, err := client.Read(ctx, "file", 0, 1)
				return err
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			sendRequest := newRequest(t)
			ctx, cancel := context.WithTimeout(t.Context(), firstWait)
			defer cancel()
			if err := sendRequest(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("%s: the first request returned %v, expected its deadline", name, err)
			}
			for _, step := range []struct{ gap, expected time.Duration }{
				{0, testRetryTimeout - firstWait}, {0, testRetryTimeout / minTimeoutDivisor}, {2 * maxRequestGap, testRetryTimeout},
			} {
				time.Sleep(step.gap)
				start := time.Now()
				if err := sendRequest(t.Context()); !errors.Is(err, failure.ErrUnreachable) || (time.Since(start)-step.expected).Abs() > time.Second {
					t.Errorf("%s: a request returned %v after %s, expected a timeout after %s", name, err, time.Since(start), step.expected)
				}
			}
		})
	}
}

func TestRetriesAfterAnOutageReachASlowServer(t *testing.T) {
	for _, gap := range []time.Duration{0, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const replyDelay = testRetryTimeout / 6
			returnTime := time.Now().Add(testRetryTimeout)
			client := newTestClient(t, &scriptedServer{read: func(ctx context.Context, _, _ int64) ([]byte, error) {
				if time.Now().Before(returnTime) {
					return nil, Sleep(ctx, forever)
				}
				return []byte{1}, Sleep(ctx, replyDelay)
			}})
			for _, err := client.Read(t.Context(), "file", 0, 1); err != nil; _, err = client.Read(t.Context(), "file", 0, 1) {
				if time.Sleep(gap); time.Since(returnTime) > testRetryTimeout {
					t.Fatalf("with a gap of %s, a read fails %s after the server's return: %v", gap, time.Since(returnTime), err)
				}
			}
		})
	}
}
