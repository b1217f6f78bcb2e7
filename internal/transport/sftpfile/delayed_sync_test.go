package sftpfile

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
)

// The connection ends after each number of replies, of which each one fails in turn.
func TestDelayedSyncCountsForItsOwnAppend(t *testing.T) {
	expectedTypes := []byte{typeOpen, typeWrite, typeOpen, typeWrite, typeExtended, typeExtended, typeClose, typeRead, typeClose}
	// operationIndexes has the operation that needs each reply.
	operationIndexes := []int{0, 0, 1, 1, 0, 1, 1, 2, 3}
	requests := []transport.Request{newExistingAppend("record", "entry"), newExistingAppend("feed", "note"), transport.NewReadRequest("record", 0, 5)}
	requests[1].MayPrecedeSync = true
	for replyCount := range len(expectedTypes) + 1 {
		for _, failedIndex := range []int{1, 3, 4, 5, len(expectedTypes)} {
			s := newSession(transport.Options{OnReceive: func(int) {}})
			s.hasPredictableHandles = true
			replyReader, replyWriter := io.Pipe()
			go s.receiveReplies(replyReader)
			go func() {
				defer replyWriter.Close()
				var sentTypes []byte
				new(packetScanner).scanPackets(<-s.outgoing, func(packet packetSummary) { sentTypes = append(sentTypes, packet.packetType) })
				if !slices.Equal(sentTypes, expectedTypes) {
					t.Errorf("the requests have the types %v, expected %v", sentTypes, expectedTypes)
				}
				for index, sentType := range expectedTypes[:replyCount] {
					next := request{packetType: typeStatus, data: binary.BigEndian.AppendUint32(nil, statusOK)}
					if index == failedIndex {
						next.data = binary.BigEndian.AppendUint32(nil, statusFailure)
					} else if sentType == typeOpen {
						next = request{packetType: typeHandle, data: appendString(nil, predictedHandles[1+index/2])}
					} else if sentType == typeRead {
						next = request{packetType: typeData, data: appendString(nil, "entry")}
					}
					_, _ = replyWriter.Write(appendRequest(nil, next, uint32(index), ""))
				}
			}()
			replies, err := new(Transport).finishPipeline(t.Context(), s, pipeline{}, requests)
			expectedCount := slices.Min(append(slices.Clone(operationIndexes[replyCount:]), len(requests)))
			if failedIndex < replyCount {
				expectedCount = min(expectedCount, operationIndexes[failedIndex])
			}
			hasFailedSync := failedIndex < replyCount && expectedTypes[failedIndex] == typeExtended
			if len(replies) != expectedCount || errors.Is(err, transport.ErrSyncFailed) != hasFailedSync {
				t.Errorf("%d replies with a failure at %d gave %d results and %v, expected %d", replyCount, failedIndex, len(replies), err, expectedCount)
			}
		}
	}
}
