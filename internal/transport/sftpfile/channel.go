package sftpfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"sync/atomic"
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

	protocolVersion = 3
	// subsystemRoundTripCount is the duration of startSubsystem.
	subsystemRoundTripCount = 3
)

var proFTPDPattern = regexp.MustCompile(`(?i)proftpd|mod_sftp`)

// Features are what the handshake has found out about a server.
type Features struct {
	Extensions            map[string]bool
	HasPredictableHandles bool
	PacketDataSize        int
	// IsProFTPD is set if the server's version string or an extension matches proFTPDPattern.
	IsProFTPD bool
	// RoundTripTime is that of the path without a queue: of the login, or the least that a kept connection has seen.
	RoundTripTime time.Duration
	// IsBorrowed is set if an agent owns the connection, which thus delivers what a session has written before its end.
	IsBorrowed bool
}

// Channel is the byte stream of an initialized SFTP subsystem, with no pending request and no open handle.
type Channel struct {
	io.ReadWriter
	Features
}

// A Connector returns a Channel that the caller has to itself until it cancels ctx, which it must do
// even after an error. onSignal receives the state of the connection.
type Connector func(ctx context.Context, target sshconn.Target, onSignal func(transport.Signal)) (Channel, error)

// newDirectConnector returns a Connector that logs in for each Channel.
func newDirectConnector(options transport.Options) Connector {
	return func(ctx context.Context, target sshconn.Target, onSignal func(transport.Signal)) (Channel, error) {
		route, err := sshconn.ResolveRoute(ctx, target, options)
		if err != nil {
			return Channel{}, err
		}
		defer route.Close()
		channel, _, err := OpenChannel(ctx, route, onSignal)
		return channel, err
	}
}

// OpenChannel logs in and starts the SFTP subsystem. The connection stays open until ctx is done.
func OpenChannel(ctx context.Context, route *sshconn.Route, onSignal func(transport.Signal)) (Channel, *sshconn.Connection, error) {
	ctx, closeWithError := context.WithCancelCause(ctx)
	var hasEnded atomic.Bool
	timeout := time.AfterFunc(handshakeTimeout, func() {
		if !hasEnded.Load() {
			closeWithError(fmt.Errorf("no response for %v during the SSH handshake", handshakeTimeout))
		}
	})
	defer timeout.Stop()
	defer hasEnded.Store(true)
	var dialStart, dialEnd time.Time
	sendSignal := func(signal transport.Signal) {
		switch signal {
		case transport.SignalDialing:
			dialStart = time.Now()
		case transport.SignalConnected:
			dialEnd = time.Now()
		case transport.SignalLoginStep, transport.SignalQueueFull:
			timeout.Reset(handshakeTimeout)
		}
		onSignal(signal)
	}
	connection, err := route.Dial(ctx, sendSignal)
	var channel Channel
	if err == nil {
		subsystemStart := time.Now()
		channel, err = startSubsystem(connection, sendSignal, closeWithError)
		// A lost SYN prolongs the first, and a busy sshd the second.
		channel.RoundTripTime = min(dialEnd.Sub(dialStart), time.Since(subsystemStart)/subsystemRoundTripCount)
		connection.SetWaiting(false)
	}
	if err != nil {
		closeWithError(err)
	}
	return channel, connection, context.Cause(ctx)
}

// startSubsystem opens the channel, and then sends the subsystem request and the requests of exchangeFeatures.
// That takes three round trips with OpenSSH, whose window is 0 until the subsystem has started.
func startSubsystem(connection *sshconn.Connection, onSignal func(transport.Signal), closeWithError func(error)) (Channel, error) {
	stream, channelRequests, err := connection.OpenChannel("session", nil)
	if err != nil {
		return Channel{}, fmt.Errorf("open an SSH session: %w", err)
	}
	onSignal(transport.SignalLoginStep)
	go ssh.DiscardRequests(channelRequests)
	go io.Copy(io.Discard, stream.Stderr()) //nolint:errcheck // It ends with the channel.
	// A request without a reply lets the data follow at once. isSubsystemRefused detects a refusal.
	if _, err := stream.SendRequest("subsystem", false, appendString(nil, "sftp")); err != nil {
		return Channel{}, fmt.Errorf("start the SFTP subsystem: %w", err)
	}
	checkTimer := time.AfterFunc(subsystemCheckDelay, func() {
		if isSubsystemRefused(connection) {
			closeWithError(failure.Errorf(transport.ErrRejected,
				"the server has no SFTP subsystem; add `Subsystem sftp internal-sftp` to its sshd_config"))
		}
	})
	defer checkTimer.Stop()
	version := connection.ServerVersion() // The port to Windows has other file semantics.
	features, err := exchangeFeatures(stream, bytes.HasPrefix(version, []byte("SSH-2.0-OpenSSH")) && !bytes.Contains(version, []byte("Windows")))
	if err != nil {
		return Channel{}, fmt.Errorf("start the SFTP subsystem: %w", err)
	}
	names := slices.AppendSeq([]string{string(version)}, maps.Keys(features.Extensions))
	features.IsProFTPD = slices.ContainsFunc(names, proFTPDPattern.MatchString)
	return Channel{&trackedStream{stream: stream, connection: connection}, features}, nil
}

// isSubsystemRefused requests the subsystem on a second channel, this time with a reply.
func isSubsystemRefused(connection ssh.Conn) bool {
	stream, channelRequests, err := connection.OpenChannel("session", nil)
	if err != nil {
		return false // The handshake fails by itself, or by its timeout.
	}
	defer stream.Close()
	go ssh.DiscardRequests(channelRequests)
	isAccepted, err := stream.SendRequest("subsystem", true, appendString(nil, "sftp"))
	return err == nil && !isAccepted
}

// exchangeFeatures sends INIT. With isOpenSSH, it also asks for the packet limit, and tests on the root
// directory whether handles are predictable: sshd may run any program as its SFTP subsystem.
func exchangeFeatures(stream io.ReadWriter, isOpenSSH bool) (Features, error) {
	var requests batch
	if isOpenSSH {
		for range 2 {
			requests.addOpendir("/")
			requests.addClose(1)
		}
		requests.addRequest(request{packetType: typeExtended, extension: limitsExtension})
	}
	encoded := appendRequest(nil, request{packetType: typeInit}, protocolVersion, "")
	for requestIndex, r := range requests {
		encoded = appendRequest(encoded, r, uint32(requestIndex), predictedHandles[r.handleSlot])
	}
	_, _ = stream.Write(encoded) // After a failure, the output that has arrived explains it best.
	extensions, err := readExtensions(stream)
	features := Features{Extensions: extensions, PacketDataSize: minPacketDataSize}
	if err != nil || !isOpenSSH {
		return features, err
	}
	replies, err := readReplies(stream, len(requests))
	if err != nil {
		return features, err
	}
	limitsIndex := len(requests) - 1
	features.HasPredictableHandles = extensions[fsyncExtension] && hasPredictedHandles(requests, replies) &&
		getFirstError(requests, replies[:limitsIndex]) == nil
	if limits := replies[limitsIndex]; limits.getError(typeExtendedReply) == nil {
		d := decoder{rest: limits.payload}
		d.readUint64() // the packet size, which exceeds the next two
		features.PacketDataSize = int(max(minPacketDataSize, min(d.readUint64(), d.readUint64(), maxPacketDataSize)))
	}
	return features, nil
}

// readExtensions reads the version packet.
func readExtensions(stream io.Reader) (map[string]bool, error) {
	packet, version, err := readPacket(stream)
	isUnexpected := err == nil && (packet.packetType != typeVersion || version != protocolVersion)
	if isUnexpected || errors.Is(err, errMalformedPacket) {
		return nil, failure.Errorf(transport.ErrRejected, "the server did not answer with SFTP version 3; "+
			"check that `sftp` works, and that the user's shell prints nothing at login")
	} else if err != nil {
		return nil, err
	}
	extensions := map[string]bool{}
	for d := (decoder{rest: packet.payload}); len(d.rest) > 0; d.readString() {
		extensions[string(d.readString())] = true
	}
	return extensions, nil
}

// readReplies reads the replies with the IDs from 0 to replyCount-1, which arrive in any order.
func readReplies(stream io.Reader, replyCount int) ([]reply, error) {
	replies := make([]reply, replyCount)
	for range replies {
		packet, id, err := readPacket(stream)
		if err != nil {
			return nil, err
		}
		if id >= uint32(replyCount) {
			return nil, errMalformedPacket
		}
		replies[id] = packet
	}
	return replies, nil
}
