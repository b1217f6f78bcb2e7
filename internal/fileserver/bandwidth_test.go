package fileserver

import (
	"fmt"
	"testing"
	"time"
)

func TestLinkSchedule(t *testing.T) {
	const bandwidth = 12_500_000
	var table linkTable
	start := time.Unix(1000, 0)
	newTransfer := func(client string, isUpload bool, size int64) *transfer {
		return &transfer{key: linkKey{client, isUpload}, bandwidth: bandwidth, size: size}
	}
	expectEnd := func(body *transfer, byteCount int, now, expected time.Duration) {
		t.Helper()
		if actual := table.reservePiece(body, byteCount, start.Add(now)).Sub(start); actual != expected {
			t.Errorf("piece ends at %v, expected %v", actual, expected)
		}
	}
	const piece, pieceTime = 62_500, 5 * time.Millisecond
	first := newTransfer("a", true, 1<<20)
	expectEnd(first, piece, 0, pieceTime)
	// One client's transfers share a link. Other clients and the other direction have their own.
	expectEnd(newTransfer("a", true, 1<<20), piece, 0, 2*pieceTime)
	expectEnd(newTransfer("a", false, 1<<20), piece, 0, pieceTime)
	expectEnd(newTransfer("b", true, 1<<20), piece, 0, pieceTime)
	// Small bodies queue only behind each other, and delay the large ones.
	expectEnd(newTransfer("a", true, 12_500), 12_500, 0, time.Millisecond)
	expectEnd(newTransfer("a", true, 12_500), 12_500, 0, 2*time.Millisecond)
	// A running transfer that wakes up late loses no bandwidth, but an idle link earns no burst.
	expectEnd(first, piece, 15*time.Millisecond, 3*pieceTime+2*time.Millisecond)
	expectEnd(newTransfer("a", true, 1<<20), piece, time.Second, time.Second+pieceTime)

	for clientIndex := range 10_000 {
		table.reservePiece(newTransfer(fmt.Sprint(clientIndex), true, 1), 1, start.Add(time.Duration(clientIndex)*time.Second))
	}
	if len(table.links) > 2000 {
		t.Errorf("%d links remain, expected the idle ones to be removed", len(table.links))
	}
}
