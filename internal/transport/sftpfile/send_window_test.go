package sftpfile

import (
	"bytes"
	"net"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv/internal/transport"
)

func TestWindowPausesABatchUntilItsWritesAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount, windowWriteCount = 6, 2
		data := []byte("file data")
		s := newSession(transport.Options{})
		defer s.closeWithError(net.ErrClosed) // It must end the wait for the last write's turn.
		var requests batch
		for range writeCount {
			requests.addRequest(request{packetType: typeWrite, data: data, windowSize: int64(windowWriteCount * len(data))})
		}
		var sent bytes.Buffer
		firstID := s.nextID
		go s.sendBatches(&sent)
		go func() { _, _ = s.exchangePackets(t.Context(), requests, predictedHandles) }()
		for replyCount := range writeCount - windowWriteCount {
			if replyCount > 0 {
				s.window.recordReply(firstID + uint32(replyCount-1))
			}
			synctest.Wait()
			if sentCount := bytes.Count(sent.Bytes(), data); sentCount != replyCount+windowWriteCount {
				t.Fatalf("%d writes sent after %d replies, expected %d", sentCount, replyCount, replyCount+windowWriteCount)
			}
		}
	})
}
