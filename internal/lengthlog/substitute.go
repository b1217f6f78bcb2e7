package lengthlog

import "bytes"

// NewSubstitute returns size bytes to replay in place of an unreadable sector. Zeros would pass for an unacknowledged append
// at the end of the record. These are copies of a valid frame that cannot be decoded, so they set Summary.DamageOffset.
func NewSubstitute(size int) []byte {
	frame := encodeFrame([]byte{0})
	return bytes.Repeat(frame, size/len(frame)+1)[:size]
}
