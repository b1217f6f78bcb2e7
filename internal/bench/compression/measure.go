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

// codecHeader names the cells of codecResult.formatRow.
const codecHeader = "frames\traw\tzstd\tcolumnar\tcolumnar/zstd\tzstd_encode\tencode\tzstd_decode\tdecode"

type codecResult struct {
	blobCount, frameCount int
	// columnarSize counts the zstd record of each blob that has no frame.
	rawSize, zstdSize, columnarSize int
	// speeds holds MB per CPU second, in the order of codecHeader.
	speeds []float64
}

func (r codecResult) formatRow(name string) reportRow {
	return reportRow{
		label: fmt.Sprintf("%s\t%d/%d\t%d\t%d\t%d",
			name, r.frameCount, r.blobCount, r.rawSize, r.zstdSize, r.columnarSize),
		figures: append([]float64{float64(r.columnarSize) / float64(r.zstdSize)}, r.speeds...),
	}
}

// encodedBlob is a blob with its records without and with the columnar codec.
type encodedBlob struct{ body, plainRecord, record []byte }

// measureCodec encodes each of bodies, checks that each record decodes to its body, and times both.
func measureCodec(ctx context.Context, bodies [][]byte, options Options) (codecResult, error) {
	result := codecResult{blobCount: len(bodies)}
	var blobs, framedBlobs []encodedBlob
	for _, body := range bodies {
		blob := encodedBlob{body, pack.AppendPlainRecord(nil, object.KindBlob, body), pack.AppendRecord(nil, object.KindBlob, body)}
		if _, _, err := pack.VerifyRecord(blob.record, object.ComputeHash(object.KindBlob, body)); err != nil {
			return result, err
		}
		blobs = append(blobs, blob)
		if pack.IsColumnar(blob.record) {
			framedBlobs = append(framedBlobs, blob)
		}
		result.rawSize += len(body)
		result.zstdSize += len(blob.plainRecord)
		result.columnarSize += len(blob.record)
	}
	result.frameCount = len(framedBlobs)
	var err error
	result.speeds, err = measureSpeeds(ctx, blobs, framedBlobs, options)
	return result, err
}

// timedOperation is applied to each of blobs. Its results have been checked before.
type timedOperation struct {
	blobs []encodedBlob
	run   func(blob encodedBlob)
}

// measureSpeeds alternates between the operations, and returns the median speed of each.
func measureSpeeds(ctx context.Context, blobs, framedBlobs []encodedBlob, options Options) ([]float64, error) {
	operations := []timedOperation{
		{blobs, func(blob encodedBlob) { pack.AppendPlainRecord(nil, object.KindBlob, blob.body) }},
		{blobs, func(blob encodedBlob) { pack.AppendRecord(nil, object.KindBlob, blob.body) }},
		{framedBlobs, func(blob encodedBlob) { _, _, _ = pack.DecodeRecord(blob.plainRecord) }},
		{framedBlobs, func(blob encodedBlob) { _, _, _ = pack.DecodeRecord(blob.record) }},
	}
	samples := make([][]float64, len(operations))
	for range options.RepeatCount {
		for index, operation := range operations {
			speed, err := operation.measureSpeed(ctx, options.CPUTime)
			if err != nil {
				return nil, err
			}
			samples[index] = append(samples[index], speed)
		}
	}
	var medians []float64
	for _, speeds := range samples {
		medians = append(medians, bench.GetPercentile(speeds, 50))
	}
	return medians, nil
}

// measureSpeed returns MB per CPU second of the whole process, so garbage collection is included.
func (o timedOperation) measureSpeed(ctx context.Context, minCPUTime time.Duration) (float64, error) {
	if len(o.blobs) == 0 {
		return math.NaN(), nil
	}
	start, err := bench.ReadProcessStatus(os.Getpid())
	if err != nil {
		return 0, err
	}
	for byteCount := 0; ctx.Err() == nil; {
		for _, blob := range o.blobs {
			o.run(blob)
			byteCount += len(blob.body)
		}
		current, err := bench.ReadProcessStatus(os.Getpid())
		if elapsed := current.CPUTime - start.CPUTime; err != nil || elapsed >= minCPUTime {
			return float64(byteCount) / 1e6 / elapsed.Seconds(), err
		}
	}
	return 0, ctx.Err()
}
