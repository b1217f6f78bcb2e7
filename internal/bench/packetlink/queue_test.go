package packetlink

import (
	"testing"
	"time"
)

func TestQueueDelaysAndDropsPackets(t *testing.T) {
	// A packet of 1,000 bytes takes 1 ms.
	q := queue{config: Config{RoundTripTime: 40 * time.Millisecond, MegabitsPerSecond: 8, MaxQueueDelay: time.Millisecond}}
	start := time.Now()
	const dropped = -1
	for index, packet := range []struct{ sendMillisecond, expectedMillisecond int64 }{
		{0, 21}, {0, 22}, {0, dropped}, {1, 23}, {1, dropped}, {100, 121},
	} {
		arrivalTime, isAccepted := q.schedulePacket(start.Add(time.Duration(packet.sendMillisecond)*time.Millisecond), 1000)
		actual := int64(dropped)
		if isAccepted {
			actual = arrivalTime.Sub(start).Milliseconds()
		}
		if actual != packet.expectedMillisecond {
			t.Errorf("packet %d arrives at %d ms; expected %d", index, actual, packet.expectedMillisecond)
		}
	}
}
