package sftpfile

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestFailedReadOfAnOpenFileIsUnreadable(t *testing.T) {
	s := newSession(transport.Options{OnReceive: func(int) {}})
	s.hasPredictableHandles = true
	var stream []byte
	for id, next := range []request{
		{packetType: typeHandle, data: appendString(nil, predictedHandles[1])},
		{packetType: typeAttributes, data: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, hasSize), 10)},
		{packetType: typeStatus, data: binary.BigEndian.AppendUint32(nil, statusFailure)},
		{packetType: typeStatus, data: binary.BigEndian.AppendUint32(nil, statusOK)},
	} {
		stream = appendRequest(stream, next, uint32(id), "")
	}
	idleConnection, _ := io.Pipe()
	defer idleConnection.Close()
	go func() {
		<-s.outgoing
		s.receiveReplies(io.MultiReader(bytes.NewReader(stream), idleConnection))
	}()
	_, _, err := s.readRange(t.Context(), "file", 0, 10)
	ExpectError(t, err, transport.ErrUnreadable)
}

// A read that reaches a bad sector returns the bytes before it, as one that reaches the end of the file does.
func TestShortExactReadIsUnreadableIfTheFileIsLonger(t *testing.T) {
	s := newSession(transport.Options{OnReceive: func(int) {}})
	s.hasPredictableHandles = true
	opened := request{packetType: typeHandle, data: appendString(nil, predictedHandles[1])}
	size := request{packetType: typeAttributes, data: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, hasSize), 10)}
	prefix := request{packetType: typeData, data: appendString(nil, "abc")}
	closed := request{packetType: typeStatus, data: binary.BigEndian.AppendUint32(nil, statusOK)}
	replyReader, replyWriter := io.Pipe()
	defer replyReader.Close()
	go s.receiveReplies(replyReader)
	go func() {
		id := uint32(0)
		for _, replies := range [][]request{{opened, prefix, closed}, {opened, size, prefix, closed}} {
			<-s.outgoing
			for _, next := range replies {
				_, _ = replyWriter.Write(appendRequest(nil, next, id, ""))
				id++
			}
		}
	}()
	_, err := new(Transport).finishPipeline(t.Context(), s, pipeline{}, []transport.Request{transport.NewReadRequest("file", 0, 8)})
	ExpectError(t, err, transport.ErrUnreadable)
}

func TestListingWithoutTheDotEntryIsUnreadableIfOthersHaveIt(t *testing.T) {
	var server Transport
	MustSucceed(t, server.checkListing(nil))
	MustSucceed(t, server.checkListing([]transport.FileInfo{{Name: "."}, {Name: ".."}}))
	ExpectError(t, server.checkListing(nil), transport.ErrUnreadable)
}
