package sftpfile

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func encodeTestPacket(packetType byte, id, statusCode uint32, dataSize int) []byte {
	fields := binary.BigEndian.AppendUint32(nil, statusCode)
	return appendRequest(nil, request{packetType: packetType, fields: fields, data: make([]byte, dataSize)}, id, "")
}

func TestTrackerAllowsReuseOnlyAfterAWholeOperation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var tracker Tracker
	for range 500 {
		exchanges := [][2]byte{{typeOpen, typeHandle}, {typeRead, typeData}, {typeWrite, typeStatus}, {typeClose, typeStatus}}
		for id, types := range exchanges {
			for direction, record := range []func([]byte){tracker.RecordSent, tracker.RecordReceived} {
				for data := encodeTestPacket(types[direction], uint32(id), statusOK, random.IntN(30)); len(data) > 0; {
					pieceSize := 1 + random.IntN(len(data))
					record(data[:pieceSize])
					data = data[pieceSize:]
					isEnd := types[0] == typeClose && direction == 1 && len(data) == 0
					if tracker.IsReusable() != isEnd {
						t.Fatalf("IsReusable() = %t with %d bytes left of packet type %d", !isEnd, len(data), types[direction])
					}
				}
			}
		}
	}
}

func TestTrackerForbidsReuseAfterAnAnomaly(t *testing.T) {
	stat, status := encodeTestPacket(typeStat, 1, 0, 0), encodeTestPacket(typeStatus, 1, statusOK, 0)
	for name, traffic := range map[string]struct{ sent, received []byte }{
		"partial request":    {sent: stat[:6]},
		"empty packet":       {sent: make([]byte, 4)},
		"duplicate ID":       {append(stat, stat...), status},
		"unrequested reply":  {received: status},
		"unrequested prefix": {received: status[:2]},
		"failed close": {
			append(encodeTestPacket(typeOpen, 1, 0, 0), encodeTestPacket(typeClose, 2, 0, 0)...),
			append(encodeTestPacket(typeHandle, 1, 0, 0), encodeTestPacket(typeStatus, 2, statusFailure, 0)...),
		},
	} {
		var tracker Tracker
		tracker.RecordSent(traffic.sent)
		tracker.RecordReceived(traffic.received)
		if tracker.MayBecomeReusable() {
			t.Errorf("%s: the channel may be reused", name)
		}
	}
}
