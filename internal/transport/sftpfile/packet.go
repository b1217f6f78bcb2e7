package sftpfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// Packet types, flags and status codes of SFTP version 3 (draft-ietf-secsh-filexfer-02).
const (
	typeInit, typeVersion                    = 1, 2
	typeOpen, typeClose, typeRead, typeWrite = 3, 4, 5, 6
	typeFstat, typeFsetstat                  = 8, 10
	typeOpendir, typeReaddir                 = 11, 12
	typeRemove, typeMkdir, typeRmdir         = 13, 14, 15
	typeStat                                 = 17
	typeStatus, typeHandle, typeData         = 101, 102, 103
	typeName, typeAttributes                 = 104, 105
	typeExtended, typeExtendedReply          = 200, 201

	openRead, openWrite, openAppend, openCreate, openExclusive = 0x1, 0x2, 0x4, 0x8, 0x20

	hasSize, hasOwner, hasMode, hasTimes, hasExtensions = 0x1, 0x2, 0x4, 0x8, 0x80000000

	statusOK, statusEOF, statusNoSuchFile, statusPermissionDenied = 0, 1, 2, 3
	statusFailure, statusBadMessage, statusUnsupported            = 4, 5, 8
)

// OpenSSH's protocol extensions.
const (
	fsyncExtension    = "fsync@openssh.com"
	renameExtension   = "posix-rename@openssh.com"
	statvfsExtension  = "statvfs@openssh.com"
	fstatvfsExtension = "fstatvfs@openssh.com"
	limitsExtension   = "limits@openssh.com"
)

// maxPacketSize is four times OpenSSH's.
const maxPacketSize = 1 << 20

var (
	errMalformedPacket = errors.New("malformed SFTP packet")
	// errGenericFailure is the one status for EEXIST, ENOTEMPTY, EISDIR, ENOSPC, EDQUOT and EIO.
	errGenericFailure = errors.New("the SFTP server reported a failure")
)

// request is one SFTP request. Its fields are encoded in this order.
type request struct {
	packetType byte
	extension  string
	// handleSlot is 1 or 2 if the request opens or uses the first or second handle of its batch.
	handleSlot int
	fields     []byte
	data       []byte
}

func (r request) opensHandle() bool { return r.packetType == typeOpen || r.packetType == typeOpendir }

func appendString[T string | []byte](buffer []byte, value T) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(value))), value...)
}

func appendRequest(buffer []byte, r request, id uint32, handle string) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(append(buffer, 0, 0, 0, 0, r.packetType), id)
	if r.extension != "" {
		buffer = appendString(buffer, r.extension)
	}
	if r.handleSlot != 0 && !r.opensHandle() {
		buffer = appendString(buffer, handle)
	}
	buffer = append(append(buffer, r.fields...), r.data...)
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-4))
	return buffer
}

// reply is a packet from the server, after its ID.
type reply struct {
	packetType byte
	payload    []byte
}

// readPacket returns the next packet and its ID, which is the protocol version in a version packet.
// With an error, it returns the part of the payload that has arrived.
func readPacket(reader io.Reader) (reply, uint32, error) {
	return readCountedPacket(reader, func(int) {})
}

// readCountedPacket is readPacket, and reports the bytes of a file or listing to onReceive as they arrive.
func readCountedPacket(reader io.Reader, onReceive func(byteCount int)) (reply, uint32, error) {
	var header [9]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return reply{}, 0, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size < 5 || size > maxPacketSize {
		return reply{}, 0, errMalformedPacket
	}
	packet := reply{packetType: header[4], payload: make([]byte, size-5)}
	const countFieldSize, stepSize = 4, 16 << 10
	var err error
	byteCount, reportedCount := 0, countFieldSize
	for byteCount < len(packet.payload) && err == nil {
		var stepCount int
		stepCount, err = io.ReadAtLeast(reader, packet.payload[byteCount:], min(len(packet.payload)-byteCount, stepSize))
		byteCount += stepCount
		if byteCount > reportedCount && (packet.packetType == typeData || packet.packetType == typeName) {
			onReceive(byteCount - reportedCount)
			reportedCount = byteCount
		}
	}
	packet.payload = packet.payload[:byteCount]
	return packet, binary.BigEndian.Uint32(header[5:]), err
}

// getError returns nil if the reply has expectedType and, for a status, means success.
func (r reply) getError(expectedType byte) error {
	if r.packetType != typeStatus {
		if r.packetType != expectedType {
			return errMalformedPacket
		}
		return nil
	}
	d := decoder{rest: r.payload}
	code := d.readUint32()
	switch {
	case d.err != nil, code == statusOK && expectedType != typeStatus:
		return errMalformedPacket
	case code == statusOK:
		return nil
	case code == statusEOF:
		return io.EOF
	case code == statusNoSuchFile:
		return fs.ErrNotExist
	case code == statusPermissionDenied:
		return failure.Errorf(transport.ErrRejected,
			"%w; check the SSH user's permissions on the server, and that the key is not read-only", fs.ErrPermission)
	case code == statusFailure:
		return errGenericFailure
	}
	err := fmt.Errorf("SFTP status %d %.200q", code, d.readString())
	if code == statusBadMessage || code == statusUnsupported {
		return failure.Errorf(transport.ErrRejected, "%w", err)
	}
	return err
}

// decodeString returns the handle or the data of a reply.
func (r reply) decodeString(expectedType byte) ([]byte, error) {
	if err := r.getError(expectedType); err != nil {
		return nil, err
	}
	d := decoder{rest: r.payload}
	value := d.readString()
	return value, d.err
}

func (r reply) decodeAttributes() (transport.FileInfo, error) {
	if err := r.getError(typeAttributes); err != nil {
		return transport.FileInfo{}, err
	}
	d := decoder{rest: r.payload}
	info := d.readAttributes()
	return info, d.err
}

// decodeNames returns the entries of a READDIR reply, including "." and "..".
func (r reply) decodeNames() ([]transport.FileInfo, error) {
	if err := r.getError(typeName); err != nil {
		return nil, err
	}
	d := decoder{rest: r.payload}
	var entries []transport.FileInfo
	for remainingCount := d.readUint32(); remainingCount > 0 && d.err == nil; remainingCount-- {
		name := string(d.readString())
		d.readString() // the output of ls -l
		entry := d.readAttributes()
		entry.Name = name
		if name == "" || strings.Contains(name, "/") {
			return nil, errMalformedPacket
		}
		entries = append(entries, entry)
	}
	return entries, d.err
}

// decoder reads big-endian fields. After the first malformed field, err is set and every read returns zero.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) readUint32() uint32 {
	if len(d.rest) < 4 {
		d.rest, d.err = nil, errMalformedPacket
		return 0
	}
	value := binary.BigEndian.Uint32(d.rest)
	d.rest = d.rest[4:]
	return value
}

func (d *decoder) readUint64() uint64 { return uint64(d.readUint32())<<32 | uint64(d.readUint32()) }

func (d *decoder) readString() []byte {
	length := d.readUint32()
	if uint64(length) > uint64(len(d.rest)) {
		d.rest, d.err = nil, errMalformedPacket
		return nil
	}
	value := d.rest[:length]
	d.rest = d.rest[length:]
	return value
}

func (d *decoder) readAttributes() transport.FileInfo {
	const typeMask, directoryType = 0o170000, 0o040000
	var info transport.FileInfo
	flags := d.readUint32()
	if flags&hasSize != 0 {
		info.Size = int64(min(d.readUint64(), math.MaxInt64))
	}
	if flags&hasOwner != 0 {
		d.readUint64()
	}
	if flags&hasMode != 0 && d.readUint32()&typeMask == directoryType {
		info.IsDir, info.Size = true, 0
	}
	if flags&hasTimes != 0 {
		d.readUint32() // the access time
		info.ModTime = time.Unix(int64(d.readUint32()), 0)
	}
	if flags&hasExtensions != 0 {
		for remainingCount := d.readUint32(); remainingCount > 0 && d.err == nil; remainingCount-- {
			d.readString()
			d.readString()
		}
	}
	return info
}
