package objectindex

import (
	"fmt"
	"testing"
	"time"
)

const benchmarkBatchSize = 700

// BenchmarkScale grows one index by ordinary upkeep, and reports the traffic of each operation at
// three sizes, before and after MergeAll. Run it with -benchtime 1x. It needs about 6 GB of memory.
func BenchmarkScale(b *testing.B) {
	record, server := testRecord{}, newMemoryServer()
	x := mustOpen(b, server, record)
	for _, entryCount := range []int64{400_000, 4_000_000, 40_000_000} {
		b.Run(fmt.Sprint(entryCount), func(b *testing.B) {
			if x.GetCursor().Offset >= entryCount {
				b.Skip("run with -benchtime 1x")
			}
			b.Run("upkeep", func(b *testing.B) { measureUpkeep(b, server, x, entryCount) })
			mustGrow(b, x, record, entryCount, benchmarkBatchSize)
			b.Run("aged", func(b *testing.B) { measureReads(b, server) })
			merged := server.clone()
			b.Run("merge-all", func(b *testing.B) {
				mustSucceed(b, mustOpen(b, merged, record).MergeAll(b.Context()))
				reportTraffic(b, merged)
			})
			b.Run("merged", func(b *testing.B) { measureReads(b, merged) })
		})
	}
}

func reportTraffic(b *testing.B, servers ...*memoryServer) {
	var requestCount, byteCount int64
	for _, server := range servers {
		requests, readBytes, writtenBytes := server.takeCounts()
		requestCount, byteCount = requestCount+requests, byteCount+readBytes+writtenBytes
	}
	b.ReportMetric(float64(requestCount), "requests")
	b.ReportMetric(float64(byteCount)/1024, "KiB")
}

func measureUpkeep(b *testing.B, server *memoryServer, x *Index, entryCount int64) {
	var addCount, requestCount, totalBytes, maxBytes, totalRuns, maxRuns int64
	for server.takeCounts(); x.GetCursor().Offset < entryCount; addCount++ {
		mustGrow(b, x, testRecord{}, min(x.GetCursor().Offset+benchmarkBatchSize, entryCount), benchmarkBatchSize)
		requests, readBytes, writtenBytes := server.takeCounts()
		runCount := int64(x.GetStats().MaxRunsPerHash)
		requestCount, totalBytes, totalRuns = requestCount+requests, totalBytes+readBytes+writtenBytes, totalRuns+runCount
		maxBytes, maxRuns = max(maxBytes, readBytes+writtenBytes), max(maxRuns, runCount)
	}
	b.ReportMetric(float64(requestCount)/float64(addCount), "requests/add")
	b.ReportMetric(float64(totalBytes/addCount)/1024, "KiB/add")
	b.ReportMetric(float64(maxBytes)/1024, "max-KiB/add")
	b.ReportMetric(float64(totalRuns)/float64(addCount), "runs/hash")
	b.ReportMetric(float64(maxRuns), "max-runs/hash")
}

func measureReads(b *testing.B, original *memoryServer) {
	record, server := testRecord{}, original.clone()
	x := mustOpen(b, server, record)
	cursor := x.GetCursor()
	b.Run("open", func(b *testing.B) {
		reportTraffic(b, server)
		b.ReportMetric(float64(server.getSize())/float64(cursor.Offset), "B/entry")
		b.ReportMetric(float64(len(server.files)), "files")
		b.ReportMetric(float64(x.GetStats().MaxRunsPerHash), "runs/hash")
	})
	server.latency = 40 * time.Millisecond
	for _, hashCount := range []int64{1, 20_000} {
		b.Run(fmt.Sprint("lookup-", hashCount), func(b *testing.B) {
			if isComplete, err := checkLookup(b.Context(), x, cursor, record.getEntries(0, hashCount)); !isComplete {
				b.Fatalf("incomplete lookup, error %v", err)
			}
			reportTraffic(b, server)
		})
	}
}
