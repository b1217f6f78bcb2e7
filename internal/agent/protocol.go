package agent

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"

	"github.com/cuvela/bkv/internal/transport"
)

// One connection to the socket is one lease:
//
//  1. The command sends a leaseRequest as a message: JSON in a frame, which is a uint32 length and content.
//  2. The agent sends the byte protocolVersion at once. To refuse, here or later, it closes the socket.
//  3. The agent sends sftpfile.Features as a message, once it has a connection.
//  4. The command sends SFTP requests as they are, and the agent sends the replies in frames.
//
// From step 3 on, signalFlag plus a transport.Signal can take the place of a frame.
//
// Any change to this, to sftpfile.Features or to the meaning of an identity needs a new protocolVersion.
const (
	protocolVersion = 2
	signalFlag      = 1 << 31
	maxMessageSize  = 1 << 20
)

type leaseRequest struct {
	Version int
	Key     poolKey
}

// writeFrame is one write, so concurrent calls on a socket are not interleaved.
func writeFrame(socket net.Conn, content []byte) error {
	frame := net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(content))), content}
	_, err := frame.WriteTo(socket)
	return err
}

// frameWriter sends each write as a frame.
type frameWriter struct{ socket net.Conn }

// Write implements io.Writer.
func (w frameWriter) Write(data []byte) (int, error) {
	if err := writeFrame(w.socket, data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// writeMessage sends message as JSON in one frame.
func writeMessage(socket net.Conn, message any) error {
	encoded, err := json.Marshal(message)
	if err != nil {
		return err
	}
	return writeFrame(socket, encoded)
}

// frameReader reads frames, and calls onSignal for the signals between them.
type frameReader struct {
	source         *bufio.Reader
	onSignal       func(transport.Signal)
	remainingBytes int // of the current frame
}

// readLength returns the length of the next frame that is not empty.
func (r *frameReader) readLength() (int, error) {
	for {
		var header [4]byte
		if _, err := io.ReadFull(r.source, header[:]); err != nil {
			return 0, err
		}
		switch length := binary.BigEndian.Uint32(header[:]); {
		case length&^math.MaxUint8 == signalFlag:
			r.onSignal(transport.Signal(length))
		case length > maxMessageSize:
			return 0, fmt.Errorf("a frame on the agent's socket has %d bytes; the limit is %d", length, maxMessageSize)
		case length > 0:
			return int(length), nil
		}
	}
}

func (r *frameReader) readMessage(message any) error {
	length, err := r.readLength()
	if err != nil {
		return err
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(r.source, encoded); err != nil {
		return err
	}
	return json.Unmarshal(encoded, message)
}

// Read implements io.Reader for the content of the frames.
func (r *frameReader) Read(buffer []byte) (byteCount int, err error) {
	if r.remainingBytes == 0 {
		if r.remainingBytes, err = r.readLength(); err != nil {
			return 0, err
		}
	}
	byteCount, err = r.source.Read(buffer[:min(len(buffer), r.remainingBytes)])
	r.remainingBytes -= byteCount
	return byteCount, err
}
