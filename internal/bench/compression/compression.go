// Package compression is the codec workload: it measures the stored size and the speeds of the columnar codec
// on a corpus of real files.
package compression

import (
	"context"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// Options configure Run.
type Options struct {
	// CorpusDirectory holds, as SET/COMMIT/KEY, the files that each commit of each set adds or changes.
	CorpusDirectory string
	SetPattern      string
	CPUTime         time.Duration
}

// Run prints a row for each set, and the geometric means of the rows.
func Run(ctx context.Context, environment *bench.Environment, options Options) error {
	if options.CPUTime <= 0 {
		return fmt.Errorf("--cpu-time is %s; it must be positive", options.CPUTime)
	}
	directories, err := bench.ListCorpusDirectories(options.CorpusDirectory, options.SetPattern)
	if err != nil {
		return err
	}
	const rowFormat = "%-28s bkv/git %.3f  encode %4.0f  decode %4.0f MB per CPU second%s\n"
	meanRatio, meanEncodeSpeed, meanDecodeSpeed, exponent := 1.0, 1.0, 1.0, 1/float64(len(directories))
	for _, directory := range directories {
		set, err := readDataSet(directory)
		if err != nil {
			return err
		}
		result, err := measureSet(ctx, environment, set, options.CPUTime)
		if err != nil {
			return fmt.Errorf("%s: %w", set.name, err)
		}
		environment.Printf(rowFormat, set.name, result.sizeRatio, result.encodeSpeed, result.decodeSpeed,
			fmt.Sprintf("; %d/%d blobs are columnar", result.columnarCount, len(set.blobs)))
		meanRatio *= math.Pow(result.sizeRatio, exponent)
		meanEncodeSpeed *= math.Pow(result.encodeSpeed, exponent)
		meanDecodeSpeed *= math.Pow(result.decodeSpeed, exponent)
	}
	environment.Printf(rowFormat, "geometric mean", meanRatio, meanEncodeSpeed, meanDecodeSpeed, "")
	return nil
}

type setResult struct {
	// sizeRatio is the growth of a server over the size of git's thin packs.
	sizeRatio                float64
	encodeSpeed, decodeSpeed float64
	columnarCount            int
}

// measureSet checks that the record of each blob decodes to that blob, times both directions, and replays set in both programs.
func measureSet(ctx context.Context, environment *bench.Environment, set *dataSet, cpuTime time.Duration) (result setResult, err error) {
	records := make([][]byte, len(set.blobs))
	for index, blob := range set.blobs {
		records[index] = pack.AppendRecord(nil, object.KindBlob, blob)
		if _, _, err := pack.VerifyRecord(records[index], object.ComputeHash(object.KindBlob, blob)); err != nil {
			return result, err
		}
		if pack.IsColumnar(records[index]) {
			result.columnarCount++
		}
	}
	if result.encodeSpeed, err = measureSpeed(ctx, set, cpuTime, func(index int) { pack.AppendRecord(nil, object.KindBlob, set.blobs[index]) }); err != nil {
		return result, err
	}
	if result.decodeSpeed, err = measureSpeed(ctx, set, cpuTime, func(index int) { _, _, _ = pack.DecodeRecord(records[index]) }); err != nil {
		return result, err
	}
	gitSize, err := replayWithGit(ctx, environment, set)
	if err != nil {
		return result, err
	}
	serverGrowth, err := replayWithBKV(ctx, environment, set)
	result.sizeRatio = float64(serverGrowth) / float64(gitSize)
	return result, err
}

// measureSpeed calls processBlob for each blob of set until minCPUTime has passed. It returns MB of blobs per CPU second of the whole
// process, so garbage collection is included.
func measureSpeed(ctx context.Context, set *dataSet, minCPUTime time.Duration, processBlob func(index int)) (float64, error) {
	start, err := bench.ReadProcessStatus(os.Getpid())
	if err != nil {
		return 0, err
	}
	for byteCount := 0; ctx.Err() == nil; {
		for index, blob := range set.blobs {
			processBlob(index)
			byteCount += len(blob)
		}
		current, err := bench.ReadProcessStatus(os.Getpid())
		if elapsed := current.CPUTime - start.CPUTime; err != nil || elapsed >= minCPUTime {
			return float64(byteCount) / 1e6 / elapsed.Seconds(), err
		}
	}
	return 0, ctx.Err()
}
