package sftpfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestFailedSyncIsDistinguishedFromOtherFailures(t *testing.T) {
	var requests batch
	requests.addOpen(1, "file", appendFlags)
	requests.addWrites(1, 0, []byte("data"), minPacketDataSize)
	requests.addSyncAndClose()
	handle := reply{typeHandle, appendString(nil, predictedHandles[1])}
	success := reply{typeStatus, binary.BigEndian.AppendUint32(nil, statusOK)}
	failed := reply{typeStatus, binary.BigEndian.AppendUint32(nil, statusFailure)}
	errReset := errors.New("connection reset")
	for name, test := range map[string]struct {
		replies            []reply
		batchErr, expected error
	}{
		"open":            {[]reply{failed, failed, failed, failed}, nil, errGenericFailure},
		"write":           {[]reply{handle, failed, success, success}, nil, errGenericFailure},
		"fsync":           {[]reply{handle, success, failed, success}, nil, transport.ErrSyncFailed},
		"write and fsync": {[]reply{handle, failed, failed, success}, nil, transport.ErrSyncFailed},
		"fsync and reset": {[]reply{handle, success, failed}, errReset, transport.ErrSyncFailed},
		"reset":           {[]reply{handle, success}, errReset, errReset},
	} {
		if err := getBatchError(requests, test.replies, test.batchErr); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

// As with a quota, a write to /dev/full fails although statvfs shows free space.
func TestUnexplainedWriteFailure(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	MustSucceed(t, os.Symlink("/dev/full", filepath.Join(directory, "file")))
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, directory, nil)
	ExpectError(t, client.Append(t.Context(), "file", []byte("data")), transport.ErrWriteFailed)
}

func TestReadOnlyKeyIsNamed(t *testing.T) {
	server := sshtest.MustStart(t, sshtest.Config{Subsystem: "internal-sftp -R"})
	client := mustOpen(t, server.Endpoint, t.TempDir(), nil)
	ExpectError(t, client.Append(t.Context(), "file", []byte("data")), transport.ErrRejected, "read-only")
}

func TestWritesToProFTPDNeedAStatementOnItsQuota(t *testing.T) {
	server, directory := sshtest.MustStart(t, sshtest.Config{Directives: []string{"VersionAddendum mod_sftp"}}), t.TempDir()
	confirmed := mustOpen(t, server.Endpoint, directory, nil)
	confirmed.options.ProFTPDHasNoHardQuota = true
	MustSucceed(t, confirmed.Append(t.Context(), "file", []byte("data")))

	client := mustOpen(t, server.Endpoint, directory, nil)
	ExpectError(t, client.Append(t.Context(), "file", []byte("more")), transport.ErrRejected, "BKV_PROFTPD_NO_HARD_QUOTA=1")
	if data, err := client.Read(t.Context(), "file", 0, 64); err != nil || string(data) != "data" {
		t.Errorf("Read = %q, %v, expected %q", data, err, "data")
	}
}

func TestPiecesAreSmallUntilTheRateIsKnown(t *testing.T) {
	ctx, data := t.Context(), GenerateBytes(1, 32*minPieceSize)
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, t.TempDir(), nil)
	MustSucceed(t, client.Append(ctx, "file", data))
	const otherRequestCount = 4 // open, fstat, fsync and close
	for rate, expectedCount := range map[int64]uint32{0: 28, 16 * minPieceSize: 8, 1 << 30: 3} {
		client.session.pacer = uploadPacer{}
		firstID, write := client.session.nextID, newBulkAppend(data)
		write.BytesPerSecond = rate
		_, err := client.RunPipeline(ctx, []transport.Request{write})
		MustSucceed(t, err)
		if count := client.session.nextID - firstID - otherRequestCount; count != expectedCount {
			t.Errorf("%d writes at rate %d, expected %d", count, rate, expectedCount)
		}
		if client.session.pacer.bytesPerSecond == 0 {
			t.Error("the append did not measure the rate")
		}
	}
	if actual, err := client.Read(ctx, "file", 0, 1<<20); err != nil || !bytes.Equal(actual, bytes.Repeat(data, 4)) {
		t.Errorf("Read = %d bytes, %v; expected four copies of the data", len(actual), err)
	}
}

func TestInterruptedDataPacketReturnsItsPrefix(t *testing.T) {
	s := newSession(transport.Options{OnReceive: func(int) {}})
	s.hasPredictableHandles = true
	attributes := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, hasSize), 10)
	stream := appendRequest(nil, request{packetType: typeHandle, data: appendString(nil, predictedHandles[1])}, 0, "")
	stream = appendRequest(stream, request{packetType: typeAttributes, data: attributes}, 1, "")
	stream = appendRequest(stream, request{packetType: typeData, data: appendString(nil, "0123456789")}, 2, "")
	go func() {
		<-s.outgoing
		s.receiveReplies(bytes.NewReader(stream[:len(stream)-3]))
	}()
	if data, _, err := s.readRange(t.Context(), "file", 0, 10); err == nil || string(data) != "0123456" {
		t.Errorf("readRange = %q, %v; expected 0123456 and an error", data, err)
	}
}
