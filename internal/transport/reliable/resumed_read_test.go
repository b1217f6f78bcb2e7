package reliable

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
)

func TestLongReadOfARecordResumesAndMixesNoTwoVersions(t *testing.T) {
	const size, maxReplySize = 1 << 20, 200_000
	for _, isReplaced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			random, file, receivedCount := rand.NewChaCha8([32]byte{}), make([]byte, size), 0
			_, _ = random.Read(file)
			client := newTestClient(t, &scriptedServer{read: func(_ context.Context, offset, length int64) ([]byte, error) {
				if isReplaced && receivedCount == maxReplySize {
					_, _ = random.Read(file[maxReplySize/2:]) // a power loss, and later appends
				}
				rest := file[offset:min(offset+length, size)]
				if receivedCount += min(len(rest), maxReplySize); len(rest) > maxReplySize {
					return slices.Clone(rest[:maxReplySize]), errors.New("connection reset")
				}
				return slices.Clone(rest), nil
			}})
			data, _, err := client.ReadWithSubstitute(t.Context(), "record", 0, 2*size, zeroSector[:])
			if err != nil || !bytes.Equal(data, file) || receivedCount > size+3*maxReplySize {
				t.Errorf("with isReplaced=%t, the read has returned %d bytes and %v after receiving %d; expected the current file", isReplaced, len(data), err, receivedCount)
			}
		})
	}
}
