package object

import (
	"fmt"
	"strconv"
	"strings"
)

// scanSizeTrailer precedes the number that ends the message of the first commit of a scan that was imported in batches.
const scanSizeTrailer = "\n\nScan-Size: "

// scanGrowthTrailer precedes the numbers of a ScanGrowth.
const scanGrowthTrailer = "\n\nScan-Growth: "

// AppendScanSize returns message with a trailer by which a push counts the commit as byteCount bytes against max-push-size.
// The later batches descend from that commit, so its refusal stops the whole scan.
func AppendScanSize(message string, byteCount int64) string {
	return message + scanSizeTrailer + strconv.FormatInt(byteCount, 10)
}

// ScanGrowth raises the size of a scan that an ancestor has declared.
type ScanGrowth struct{ DeclaredBytes, EstimatedBytes int64 }

// AppendScanGrowth returns message with a trailer for growth. The trailer of AppendScanSize must follow it, if there is one.
func AppendScanGrowth(message string, growth ScanGrowth) string {
	return fmt.Sprintf("%s%s%d %d", message, scanGrowthTrailer, growth.DeclaredBytes, growth.EstimatedBytes)
}

// GetScanSize returns the largest size that the trailers of c declare, or 0. It omits the growth of a scan that was already declared
// above maxSize, since the push of that ancestor has admitted the whole scan.
func (c *Commit) GetScanSize(maxSize int64) (byteCount int64) {
	message := c.Message
	if rest, numbers := cutTrailer(message, scanSizeTrailer, 1); numbers != nil {
		message, byteCount = rest, max(numbers[0], 0)
	}
	for {
		rest, numbers := cutTrailer(message, scanGrowthTrailer, 2)
		if numbers == nil {
			return byteCount
		} else if message = rest; numbers[0] <= maxSize {
			byteCount = max(byteCount, numbers[1])
		}
	}
}

// cutTrailer returns no numbers unless message ends with label and numberCount of them.
func cutTrailer(message, label string, numberCount int) (rest string, numbers []int64) {
	index := strings.LastIndex(message, label)
	if index < 0 {
		return message, nil
	}
	for _, field := range strings.SplitN(message[index+len(label):], " ", numberCount) {
		if number, err := strconv.ParseInt(field, 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	if len(numbers) < numberCount {
		return message, nil
	}
	return message[:index], numbers
}
