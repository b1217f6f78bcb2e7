package tcp

import (
	"time"

	"golang.org/x/sys/unix"
)

func getSendQueueLength(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
}

// maxClockTick is the error of the kernel's timestamps, which must not make an acknowledgement look older.
const maxClockTick = 10 * time.Millisecond

func getSendState(descriptor int) SendState {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return SendState{}
	}
	queueLength, _ := getSendQueueLength(descriptor) // It fails only where TCP_INFO does.
	return SendState{
		QueueLength: queueLength,
		// A segment that this machine's own firewall drops counts as not sent.
		ExpectsAcknowledgement: info.Unacked > 0 || info.Notsent_bytes > 0 && info.Snd_wnd >= info.Snd_mss,
		LastAcknowledgement:    time.Now().Add(maxClockTick - time.Duration(info.Last_ack_recv)*time.Millisecond),
		LastSend:               time.Now().Add(maxClockTick - time.Duration(info.Last_data_sent)*time.Millisecond),
		RoundTripBound:         time.Duration(info.Rtt+max(info.Rtt, 4*info.Rttvar)) * time.Microsecond,
		MinRoundTripTime:       time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
	}
}

func sendAcknowledgement(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // An error only costs the delay.
}
