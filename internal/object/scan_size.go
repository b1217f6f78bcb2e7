package object

import (
	"strconv"
	"strings"
)

// scanSizeTrailer precedes the number that ends the message of the first commit of a scan that was imported in batches.
const scanSizeTrailer = "\n\nScan-Size: "

// AppendScanSize returns message with a trailer by which a push counts the commit as byteCount bytes against max-push-size.
// The later batches descend from that commit, so its refusal stops the whole scan.
func AppendScanSize(message string, byteCount int64) string {
	return message + scanSizeTrailer + strconv.FormatInt(byteCount, 10)
}

// GetScanSize returns the byteCount of AppendScanSize, or 0 if the message of c has no such trailer.
func (c *Commit) GetScanSize() int64 {
	index := strings.LastIndex(c.Message, scanSizeTrailer)
	if index < 0 {
		return 0
	}
	byteCount, err := strconv.ParseInt(c.Message[index+len(scanSizeTrailer):], 10, 64)
	if err != nil {
		return 0
	}
	return max(byteCount, 0)
}
