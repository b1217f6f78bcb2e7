package sftpfile

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/transport"
)

// predictedHandles are the handles that OpenSSH gives to the first and second open file, by slot.
var predictedHandles = [3]string{"", "\x00\x00\x00\x00", "\x00\x00\x00\x01"}

// batch is a sequence of requests that the server executes in order, even after one has failed.
//
// A batch closes every handle that it opens, the first one last, and is interrupted only while none is open.
// So OpenSSH has no open handle between batches and allocates predictedHandles, and a whole batch
// can be sent at once. If an open fails, its predicted handle is not in use, and the requests that
// name it fail without effect.
type batch []request

// retainedSlot stands for the handle of a file that stays open while the batch uses other files, until assignSlots.
const retainedSlot = 3

// assignSlots moves a handle in retainedSlot to slot 1, and the handles that are opened after it to slot 2. It closes that handle last.
//
// If its open fails, the next file gets the first handle. The requests for that file then fail without effect, and the reads of the retained
// file go to it. So all writes of the retained file must precede the next open, and no later reply counts.
func (b *batch) assignSlots() {
	isRetained := false
	for index := range *b {
		if r := &(*b)[index]; r.handleSlot == retainedSlot {
			r.handleSlot, isRetained = 1, true
		} else if r.handleSlot == 1 && isRetained {
			r.handleSlot = 2
		}
	}
	if isRetained {
		b.addClose(1)
	}
}

// addRequest returns the index of the request, and of its reply.
func (b *batch) addRequest(r request) int {
	*b = append(*b, r)
	return len(*b) - 1
}

func (b *batch) addPathRequest(packetType byte, serverPath string) int {
	fields := appendString(nil, serverPath)
	if packetType == typeMkdir {
		fields = binary.BigEndian.AppendUint32(fields, 0) // no attributes
	}
	return b.addRequest(request{packetType: packetType, fields: fields})
}

func (b *batch) addOpen(handleSlot int, serverPath string, flags uint32) int {
	fields := binary.BigEndian.AppendUint32(appendString(nil, serverPath), flags)
	return b.addRequest(request{packetType: typeOpen, handleSlot: handleSlot, fields: binary.BigEndian.AppendUint32(fields, 0)})
}

func (b *batch) addOpendir(serverPath string) int {
	return b.addRequest(request{packetType: typeOpendir, handleSlot: 1, fields: appendString(nil, serverPath)})
}

func encodeRange(offset int64, length int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(offset)), uint32(length))
}

// addWrites writes data at offset, in packets of packetSize bytes.
func (b *batch) addWrites(handleSlot int, offset int64, data []byte, packetSize int) {
	for len(data) > 0 {
		piece := data[:min(len(data), packetSize)]
		b.addRequest(request{packetType: typeWrite, handleSlot: handleSlot, fields: encodeRange(offset, len(piece)), data: piece})
		data, offset = data[len(piece):], offset+int64(len(piece))
	}
}

// addTruncate leaves the file open in slot 1.
func (b *batch) addTruncate(serverPath string, size int64) {
	// The append flag keeps a server from treating the open as a new upload.
	b.addOpen(1, serverPath, openWrite|openAppend)
	attributes := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, hasSize), uint64(size))
	b.addRequest(request{packetType: typeFsetstat, handleSlot: 1, fields: attributes})
}

func (b *batch) addRename(oldPath, newPath string) {
	b.addRequest(request{packetType: typeExtended, extension: renameExtension, fields: appendString(appendString(nil, oldPath), newPath)})
}

func (b *batch) addClose(handleSlot int) {
	b.addRequest(request{packetType: typeClose, handleSlot: handleSlot})
}

func (b *batch) addSync(handleSlot int) {
	b.addRequest(request{packetType: typeExtended, extension: fsyncExtension, handleSlot: handleSlot})
}

func (b *batch) addSyncAndClose() {
	b.addSync(1)
	b.addClose(1)
}

// hasFailedSync reports whether the fsync of an open file has failed among replies, which answer requests.
func hasFailedSync(requests batch, replies []reply) bool {
	isOpen, hasFailedFirstOpen := false, false
	for replyIndex, r := range replies {
		switch sent := requests[replyIndex]; {
		case sent.opensHandle():
			if sent.handleSlot != 2 {
				hasFailedFirstOpen = r.packetType != typeHandle
			}
			isOpen = r.packetType == typeHandle && !hasFailedFirstOpen // Slot 2 would not have its predicted handle.
		case sent.extension == fsyncExtension && isOpen && errors.Is(r.getError(typeStatus), errGenericFailure):
			return true
		}
	}
	return false
}

// getFirstError returns the first error among replies, which answer requests. A failed fsync takes
// precedence, since it must not be retried.
func getFirstError(requests batch, replies []reply) error {
	if hasFailedSync(requests, replies) {
		return fmt.Errorf("%w; check its disk, free space and quota, and remount the disk", transport.ErrSyncFailed)
	}
	for replyIndex, r := range replies {
		expectedType := byte(typeStatus)
		if requests[replyIndex].opensHandle() {
			expectedType = typeHandle
		} else if requests[replyIndex].packetType == typeFstat {
			expectedType = typeAttributes
		}
		if err := r.getError(expectedType); err != nil {
			return err
		}
	}
	return nil
}

// getBatchError returns the error of a batch for which runBatch returned replies and batchErr.
func getBatchError(requests batch, replies []reply, batchErr error) error {
	if batchErr != nil && !hasFailedSync(requests, replies) {
		return batchErr
	}
	return getFirstError(requests, replies)
}

// runBatch returns one reply per request or, with an error, the replies that did arrive in order.
func (s *session) runBatch(ctx context.Context, requests batch) ([]reply, error) {
	return s.runBatchWithWindow(ctx, requests, 0)
}

func (s *session) runBatchWithWindow(ctx context.Context, requests batch, windowSize int) ([]reply, error) {
	if !s.hasPredictableHandles {
		return s.runStepwise(ctx, requests)
	}
	replies, err := s.exchangePackets(ctx, requests, predictedHandles, windowSize)
	if !hasPredictedHandles(requests, replies) {
		err := errors.New("the SFTP server returned an unexpected handle")
		s.closeWithError(err)
		return nil, err
	}
	return replies, err
}

// hasPredictedHandles checks the opens. If that of slot 1 has failed, the next one has the first handle.
func hasPredictedHandles(requests batch, replies []reply) bool {
	hasFirstHandle := false
	for replyIndex, r := range replies {
		handle, err := r.decodeString(typeHandle)
		expectedSlot := requests[replyIndex].handleSlot
		if expectedSlot == 1 && requests[replyIndex].opensHandle() {
			hasFirstHandle = err == nil
		} else if err == nil && !hasFirstHandle {
			expectedSlot, hasFirstHandle = 1, true
		}
		if err == nil && string(handle) != predictedHandles[expectedSlot] {
			return false
		}
	}
	return true
}

// runStepwise runs a batch on a server that may choose any handle and reorder requests. Only
// consecutive reads or writes of one handle are pipelined, which the protocol keeps in order.
func (s *session) runStepwise(ctx context.Context, requests batch) ([]reply, error) {
	var handles [3]string
	var openFailures [3]*reply
	var replies []reply
	for len(replies) < len(requests) {
		step := requests[len(replies):]
		first, stepLength := step[0], 1
		isPipelined := first.packetType == typeRead || first.packetType == typeWrite || first.packetType == typeReaddir
		for isPipelined && stepLength < len(step) && step[stepLength].packetType == first.packetType && step[stepLength].handleSlot == first.handleSlot {
			stepLength++
		}
		if openFailure := openFailures[first.handleSlot]; openFailure != nil && !first.opensHandle() {
			replies = append(replies, *openFailure)
			continue
		}
		stepReplies, err := s.exchangePackets(ctx, step[:stepLength], handles, 0)
		replies = append(replies, stepReplies...)
		if err != nil {
			s.hasLeakedHandle.Store(true)
			return replies, err
		}
		if first.opensHandle() {
			handle, err := stepReplies[0].decodeString(typeHandle)
			handles[first.handleSlot], openFailures[first.handleSlot] = string(handle), nil
			if err != nil {
				openFailures[first.handleSlot] = &stepReplies[0]
			}
		}
	}
	return replies, nil
}
