package bkv

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
)

const benchmarkKeyCount = 1_000_000

func getBenchmarkKey(index int) string {
	mixed := uint64(index) * 0x9e3779b97f4a7c15
	return fmt.Sprintf("lab/%03d/%016x", (mixed>>20)%600, mixed)
}

func generateBenchmarkInput() []byte {
	var input []byte
	for index := range benchmarkKeyCount {
		input = fmt.Appendf(input, `{"key":%q,"value":"%0100d"}`+"\n", getBenchmarkKey(index), index)
	}
	return append(input, `{"commit":"import"}`...)
}

func BenchmarkImport(b *testing.B) {
	input := generateBenchmarkInput()
	b.SetBytes(int64(len(input)))
	for b.Loop() {
		mustReturn(mustInit(b).ImportJSONLines(b.Context(), bytes.NewReader(input), ImportOptions{}))
	}
}

func BenchmarkLargeRepository(b *testing.B) {
	ctx, repository := b.Context(), mustInit(b)
	mustReturn(repository.ImportJSONLines(ctx, bytes.NewReader(generateBenchmarkInput()), ImportOptions{}))
	snapshot := mustReturn(repository.OpenSnapshot(ctx, "main"))
	chooseKey := func() string { return getBenchmarkKey(rand.IntN(benchmarkKeyCount)) }
	runBenchmark := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
	runBenchmark("Open", func() { mustSucceed(mustReturn(Open(repository.Directory(), Options{})).Close()) })
	runBenchmark("Get", func() { mustReturn(snapshot.Get(ctx, chooseKey())) })
	runBenchmark("List", func() {
		for _, err := range snapshot.List(ctx, "") {
			mustSucceed(err)
		}
	})
	runBenchmark("OpenValue", func() { discardValue(mustReturn(snapshot.OpenValue(ctx, chooseKey()))) })
	scanValues := func(prefix string) {
		for item, err := range snapshot.Scan(ctx, prefix) {
			mustReturn(io.Copy(io.Discard, mustReturn(item, err).Value))
		}
	}
	runBenchmark("ScanOneKey", func() { scanValues(chooseKey()) })
	runBenchmark("Scan", func() { scanValues("") })
	runBenchmark("Export", func() { mustReturn(snapshot.ExportJSONLines(ctx, io.Discard, ExportOptions{})) })
	runBenchmark("Verify", func() { mustReturn(repository.Verify(ctx)) })
	runBenchmark("PutAndCommit", func() {
		mustSucceed(repository.PutBytes(ctx, chooseKey(), fmt.Append(nil, rand.Int())))
		mustReturn(repository.Commit(ctx, "change"))
	})
	runBenchmark("Import10000Commits", func() {
		var input []byte
		for range 10000 {
			input = fmt.Appendf(input, "{\"key\":%q,\"value\":\"%d\"}\n{\"commit\":\"change\"}\n", chooseKey(), rand.Int())
		}
		mustReturn(repository.ImportJSONLines(ctx, bytes.NewReader(input), ImportOptions{}))
	})
	runBenchmark("LogKey", func() { collectItems(repository.LogKey(ctx, chooseKey(), "main")) })
}

func discardValue(reader io.ReadCloser) {
	mustReturn(io.Copy(io.Discard, reader))
	mustSucceed(reader.Close())
}

func BenchmarkLargeValue(b *testing.B) {
	const valueSize = 512 << 20
	ctx, repository := b.Context(), mustInit(b)
	mustSucceed(repository.Put(ctx, "large", io.LimitReader(rand.NewChaCha8([32]byte{}), valueSize)))
	snapshot := mustReturn(repository.OpenSnapshot(ctx, Staged))
	for name, readValue := range map[string]func(){
		"CopyValue": func() { mustSucceed(snapshot.CopyValue(ctx, io.Discard, "large")) },
		"OpenValue": func() { discardValue(mustReturn(snapshot.OpenValue(ctx, "large"))) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(valueSize)
			for b.Loop() {
				readValue()
			}
		})
	}
}
