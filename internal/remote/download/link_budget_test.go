package download

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// pacedTransport answers every read with zeros, at bytesPerSecond.
type pacedTransport struct {
	transport.Transport
	bytesPerSecond int64
	onReceive      func(int)
}

func (p pacedTransport) Read(ctx context.Context, _ string, _, length int64) ([]byte, error) {
	const packetSize = 1 << 10
	for range length / packetSize {
		if err := reliable.Sleep(ctx, packetSize*time.Second/time.Duration(p.bytesPerSecond)); err != nil {
			return nil, err
		}
		p.onReceive(packetSize)
	}
	return make([]byte, length), nil
}

func TestBudgetFollowsTheRateOfTheLink(t *testing.T) {
	const mebibyte = 1 << 20
	for bytesPerSecond, expected := range map[int64]int{10_000: 0, 125_000: 1, 1_250_000: 11, 1e9: maxBudget / mebibyte} {
		synctest.Test(t, func(t *testing.T) {
			dial := func(_ string, onReceive func(int)) (transport.Transport, error) {
				return pacedTransport{bytesPerSecond: bytesPerSecond, onReceive: onReceive}, nil
			}
			server, err := remote.NewServer("paced", &remote.ServerState{}, remote.Environment{Dial: dial})
			if err != nil {
				t.Fatal(err)
			}
			budget, count := &linkBudget{server: server, duration: 20 * time.Second}, 0
			for budget.spendBytes(t.Context(), mebibyte) {
				count++
			}
			if count != expected {
				t.Errorf("at %d bytes per second the budget is %d MiB, expected %d", bytesPerSecond, count, expected)
			}
		})
	}
}
