package sftpfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/sshconn"
)

const (
	// handshakeTimeout is how long the server may stay silent during the handshake.
	handshakeTimeout = 15 * time.Second
	// subsystemCheckDelay is how long the SFTP version may take before a refusal is suspected.
	subsystemCheckDelay = 2 * time.Second
	// Every server accepts minPacketDataSize. maxPacketDataSize is OpenSSH's limit.
	minPacketDataSize = 32768
	maxPacketDataSize = 261120
)

func newSession(options transport.Options) *session {
	s := &session{
		onReceive: options.OnReceive, startTime: time.Now(), ready: make(chan struct{}),
		outgoing: make(chan []byte), pending: map[uint32]pendingRequest{},
		extensions: map[string]bool{}, packetDataSize: minPacketDataSize,
	}
	s.lifetime, s.closeWithError = context.WithCancelCause(context.Background())
	return s
}

// startSession connects in the background. The handshake continues if the operation that needed it
// is cancelled, because sshd penalizes the addresses of abandoned logins.
func startSession(target sshconn.Target, options transport.Options) *session {
	s := newSession(options)
	go s.enforceHandshakeTimeout()
	go func() {
		connection, err := sshconn.Dial(s.lifetime, target, options, s.recordReceipt)
		if err == nil {
			err = s.startSubsystem(connection)
		}
		if err != nil {
			s.closeWithError(err)
			return
		}
		close(s.ready)
	}()
	return s
}

func (s *session) enforceHandshakeTimeout() {
	for {
		remaining := handshakeTimeout + time.Duration(s.lastReceipt.Load()) - time.Since(s.startTime)
		if remaining <= 0 {
			s.closeWithError(fmt.Errorf("no response for %v during the SSH handshake", handshakeTimeout))
		}
		select {
		case <-time.After(remaining):
		case <-s.ready:
			return
		case <-s.lifetime.Done():
			return
		}
	}
}

// startSubsystem takes two round trips. The first opens the channel. The second carries the
// subsystem request, INIT and, for OpenSSH, the requests of detectFeatures.
func (s *session) startSubsystem(connection ssh.Conn) error {
	channel, channelRequests, err := connection.OpenChannel("session", nil)
	if err != nil {
		return fmt.Errorf("open an SSH session: %w", err)
	}
	go ssh.DiscardRequests(channelRequests)
	go io.Copy(io.Discard, channel.Stderr()) //nolint:errcheck // It ends with the channel.
	// A request without a reply lets the data follow at once. checkSubsystem detects a refusal.
	if _, err := channel.SendRequest("subsystem", false, appendString(nil, "sftp")); err != nil {
		return fmt.Errorf("start the SFTP subsystem: %w", err)
	}
	checkTimer := time.AfterFunc(subsystemCheckDelay, func() { s.checkSubsystem(connection) })
	defer checkTimer.Stop()
	const protocolVersion = 3
	initPacket := appendRequest(nil, request{packetType: typeInit}, protocolVersion, "")
	if _, err := channel.Write(initPacket); err != nil {
		return fmt.Errorf("start the SFTP subsystem: %w", err)
	}
	go s.sendBatches(channel)
	versionResult := make(chan error, 1)
	go func() {
		err := s.readVersion(channel)
		versionResult <- err
		if err != nil {
			s.closeWithError(err)
			return
		}
		s.receiveReplies(channel)
	}()
	if bytes.HasPrefix(connection.ServerVersion(), []byte("SSH-2.0-OpenSSH")) {
		if err := s.detectFeatures(); err != nil {
			return err
		}
	}
	return <-versionResult
}

// checkSubsystem requests the subsystem on a second channel, this time with a reply, and closes the
// session if the server refuses it.
func (s *session) checkSubsystem(connection ssh.Conn) {
	channel, channelRequests, err := connection.OpenChannel("session", nil)
	if err != nil {
		return // The handshake fails by itself, or by its timeout.
	}
	defer channel.Close()
	go ssh.DiscardRequests(channelRequests)
	if isAccepted, err := channel.SendRequest("subsystem", true, appendString(nil, "sftp")); err == nil && !isAccepted {
		s.closeWithError(failure.Errorf(transport.ErrRejected, "the server has no SFTP subsystem; add `Subsystem sftp internal-sftp` to its sshd_config"))
	}
}

func (s *session) readVersion(channel io.Reader) error {
	packet, version, err := readPacket(channel)
	if errors.Is(err, errMalformedPacket) || err == nil && (packet.packetType != typeVersion || version != 3) {
		return failure.Errorf(transport.ErrRejected, "the server did not answer with SFTP version 3; "+
			"check that `sftp` works, and that the user's shell prints nothing at login")
	} else if err != nil {
		return fmt.Errorf("start the SFTP subsystem: %w", err)
	}
	for d := (decoder{rest: packet.payload}); len(d.rest) > 0; d.readString() {
		s.extensions[string(d.readString())] = true
	}
	return nil
}

// detectFeatures asks for the packet limit, and tests on the root directory whether handles are
// predictable. sshd may run any program as its SFTP subsystem, so its banner is not enough.
func (s *session) detectFeatures() error {
	var requests batch
	for range 2 {
		requests.addOpendir("/")
		requests.addClose(1)
	}
	limitsIndex := requests.addRequest(request{packetType: typeExtended, extension: limitsExtension})
	replies, err := s.exchangePackets(s.lifetime, requests, predictedHandles)
	if err != nil {
		return context.Cause(s.lifetime)
	}
	s.hasPredictableHandles = s.extensions[fsyncExtension] && hasPredictedHandles(requests, replies) && getFirstError(requests, replies[:limitsIndex]) == nil
	if limits := replies[limitsIndex]; limits.getError(typeExtendedReply) == nil {
		d := decoder{rest: limits.payload}
		d.readUint64() // the packet size, which exceeds the next two
		s.packetDataSize = int(max(minPacketDataSize, min(d.readUint64(), d.readUint64(), maxPacketDataSize)))
	}
	return nil
}
