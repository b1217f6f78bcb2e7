package sftpfile

import (
	"context"

	"github.com/cuvela/bkv/internal/transport"
)

func newSession(options transport.Options) *session {
	s := &session{
		onReceive: options.OnReceive, ready: make(chan struct{}), appendTestTurn: make(chan struct{}, 1),
		outgoing: make(chan []byte), windowed: make(chan windowedBatch), idle: make(chan struct{}), pending: map[uint32]pendingRequest{},
		extensions: map[string]bool{}, packetDataSize: minPacketDataSize,
	}
	s.lifetime, s.closeWithError = context.WithCancelCause(context.Background())
	return s
}

// startSession connects in the background. The handshake continues if the operation that needed it
// is cancelled, because sshd penalizes the addresses of abandoned logins.
func (t *Transport) startSession() *session {
	s := newSession(t.options)
	go func() {
		channel, err := t.connect(s.lifetime, t.target, func(signal transport.Signal) {
			if signal == transport.SignalAlive && s.isSyncing.Load() {
				signal = transport.SignalSyncing
			}
			if s.lifetime.Err() == nil {
				t.onSignal(signal)
			}
		})
		if err != nil {
			s.closeWithError(err)
			return
		}
		s.extensions = channel.Extensions
		s.mayHaveHardQuota = channel.IsProFTPD && !t.options.ProFTPDHasNoHardQuota
		s.hasPredictableHandles = channel.HasPredictableHandles
		s.isBorrowed = channel.IsBorrowed
		s.packetDataSize = channel.PacketDataSize
		s.roundTripTime, s.maxIdleLatency = channel.RoundTripTime, channel.RoundTripTime*3/2
		t.onSignal(transport.SignalReady)
		close(s.ready)
		go s.sendBatches(channel)
		s.receiveReplies(channel)
	}()
	return s
}
