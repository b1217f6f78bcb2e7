package fileserver

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

func mustStartBenchmarkServer(b *testing.B, faults Faults) (*Server, transport.Transport) {
	server, err := Start(Config{Root: b.TempDir(), Faults: faults})
	transporttest.MustSucceed(b, err)
	client, err := dial.Open(server.URL, transport.Options{})
	transporttest.MustSucceed(b, err)
	b.Cleanup(func() { client.Close(); server.Close() })
	ctx := b.Context()
	transporttest.MustSucceed(b, errors.Join(client.Mkdir(ctx, "packs"), client.Mkdir(ctx, "locks"), client.Append(ctx, "log", make([]byte, 4096))))
	return server, client
}

func BenchmarkSmallRead(b *testing.B) {
	_, client := mustStartBenchmarkServer(b, Faults{})
	b.ReportAllocs()
	for b.Loop() {
		_, err := client.Read(b.Context(), "log", 0, 200)
		transporttest.MustSucceed(b, err)
	}
}

func BenchmarkLimitedBandwidth(b *testing.B) {
	for _, size := range []int{700_000, 12_500_000} {
		_, client := mustStartBenchmarkServer(b, Faults{Bandwidth: 12_500_000})
		data := make([]byte, size)
		b.Run(fmt.Sprint("append-", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				transporttest.MustSucceed(b, client.Append(b.Context(), "file", data))
			}
		})
		b.Run(fmt.Sprint("read-", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				_, err := client.Read(b.Context(), "file", 0, int64(size))
				transporttest.MustSucceed(b, err)
			}
		})
	}
}

// BenchmarkConcurrentPushes times clients that all connect at once and send the requests of a push,
// in 7 dependent steps at 40 ms each.
func BenchmarkConcurrentPushes(b *testing.B) {
	for _, clientCount := range []int{300, 3000} {
		b.Run(fmt.Sprint(clientCount), func(b *testing.B) {
			server, _ := mustStartBenchmarkServer(b, Faults{Latency: 40 * time.Millisecond})
			data := transporttest.GenerateBytes(1, 700_000)
			var pushCount atomic.Int64
			for b.Loop() {
				var group errgroup.Group
				for range clientCount {
					group.Go(func() error { return simulatePush(b.Context(), server.URL, fmt.Sprint(pushCount.Add(1)), data) })
				}
				transporttest.MustSucceed(b, group.Wait())
			}
		})
	}
}

func simulatePush(ctx context.Context, serverURL, id string, data []byte) error {
	client, err := dial.Open(serverURL, transport.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	read := func() error { _, err := client.Read(ctx, "log", 0, 4096); return err }
	stat := func() error { _, err := client.Stat(ctx, "log"); return err }
	newAppend := func(name string, size int) func() error {
		return func() error { return client.Append(ctx, name, data[:size]) }
	}
	for _, step := range [][]func() error{
		{read, read, stat, func() error { return client.Mkdir(ctx, "locks/"+id) }},
		{newAppend("locks/"+id+"/rollback", 50), newAppend("packs/"+id+".data", len(data)), newAppend("packs/"+id+".index", 3000)},
		{stat, stat}, {newAppend("log", 400)}, {read},
		{func() error { return client.Delete(ctx, "locks/"+id+"/rollback") }},
		{func() error { return client.Delete(ctx, "locks/"+id) }},
	} {
		var group errgroup.Group
		for _, request := range step {
			group.Go(request)
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}
