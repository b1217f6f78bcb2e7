package codec

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// compressor uses the stream API, which creates no channel: one that a testing/synctest bubble has created cannot be
// used outside it.
type compressor struct {
	encoder *zstd.Encoder
	frame   bytes.Buffer
}

// A shared zstd.Encoder would use the tables of all cores in turn, whose page faults cost a short process more than
// the compression does.
var compressorPool = sync.Pool{New: func() any {
	// NewWriter fails only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10), zstd.WithLowerEncoderMem(true),
		zstd.WithAllLitEntropyCompression(true)) // numeric text has few matches, and only entropy coding shrinks it
	return &compressor{encoder: encoder}
}}

// Compress returns a zstd frame of data, without a checksum. It is safe for concurrent use.
func Compress(data []byte) []byte {
	c := compressorPool.Get().(*compressor)
	defer compressorPool.Put(c)
	c.frame.Reset()
	c.encoder.ResetContentSize(&c.frame, int64(len(data)))
	_, _ = c.encoder.Write(data) // a bytes.Buffer cannot fail
	_ = c.encoder.Close()
	return bytes.Clone(c.frame.Bytes())
}
