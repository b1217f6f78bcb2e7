package dial

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pkg/sftp"
	"golang.org/x/crypto/ssh"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fileserver"
	"github.com/cuvela/bkv/internal/leaktest"
	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// subsystemArgument makes the test binary run pkg/sftp's server, which ignores the append flag.
// Further arguments are extensions that it claims to support.
const subsystemArgument = "serve-sftp"

// extensionAdvertiser adds extensions to the first packet, which is the version packet.
type extensionAdvertiser struct {
	io.WriteCloser
	extensions []string
}

func (a *extensionAdvertiser) Write(data []byte) (int, error) {
	packet := bytes.Clone(data)
	for _, name := range a.extensions {
		packet = append(packet, ssh.Marshal(struct{ Name, Version string }{name, "1"})...)
		binary.BigEndian.PutUint32(packet, uint32(len(packet)-4))
	}
	a.extensions = nil
	_, err := a.WriteCloser.Write(packet)
	return len(data), err
}

// filterArgument makes the test binary copy SFTP requests from stdin to stdout, with a missing path in each OPEN of a directory.
const filterArgument = "break-directory-opens"

// overwriteArgument is filterArgument for a filter that clears the append flag of each OPEN.
const overwriteArgument = "clear-append-flags"

func breakDirectoryOpen(path, _ []byte) {
	if info, err := os.Stat(string(path)); err == nil && info.IsDir() {
		path[len(path)-1] = '!'
	}
}

func clearAppendFlag(_, flags []byte) { flags[3] &^= 0x4 }

// filterOpens copies SFTP requests from stdin to stdout, and lets edit change the fields of each OPEN.
func filterOpens(edit func(path, flags []byte)) {
	const typeOpen, pathOffset = 3, 9
	for length := uint32(0); binary.Read(os.Stdin, binary.BigEndian, &length) == nil; {
		packet := make([]byte, length)
		_, _ = io.ReadFull(os.Stdin, packet)
		if packet[0] == typeOpen {
			pathEnd := pathOffset + binary.BigEndian.Uint32(packet[pathOffset-4:])
			edit(packet[pathOffset:pathEnd], packet[pathEnd:])
		}
		_, _ = os.Stdout.Write(append(binary.BigEndian.AppendUint32(nil, length), packet...))
	}
}

func TestMain(m *testing.M) {
	filters := map[string]func(path, flags []byte){filterArgument: breakDirectoryOpen, overwriteArgument: clearAppendFlag}
	if len(os.Args) > 1 && filters[os.Args[1]] != nil {
		filterOpens(filters[os.Args[1]])
		return
	}
	if len(os.Args) > 1 && os.Args[1] == subsystemArgument {
		server, err := sftp.NewServer(struct {
			io.Reader
			io.WriteCloser
		}{os.Stdin, &extensionAdvertiser{WriteCloser: os.Stdout, extensions: os.Args[2:]}})
		if err != nil || server.Serve() != nil {
			os.Exit(1)
		}
		return
	}
	leaktest.RunTests(m)
}

func TestInvalidLocations(t *testing.T) {
	for _, location := range []string{"", "ftp://host/path", "http://", "http://host:99999", "http://user:secret@host/", "http://host/?token=secret",
		"http://user:secret@host/%zz", "sftp://user:secret@host/path", "sftp://host", "sftp://-oOption/path", "sftp://a;b@host/path", "-oOption:path", "file://host/path"} {
		_, err := Open(location, transport.Options{})
		if ExpectError(t, err, failure.ErrInvalid); strings.Contains(fmt.Sprint(err), "secret") {
			t.Errorf("error %q contains the password", err)
		}
	}
	_, err := Open("http://host", transport.Options{Token: "a\r\nHeader: b"})
	ExpectError(t, err, failure.ErrInvalid, "BKV_TOKEN")
}

func TestNeedsProbe(t *testing.T) {
	for location, expected := range map[string]bool{"http://host": false, "HTTPS://host/a": false, "sftp://host/a": true, "directory": true} {
		if NeedsProbe(location) != expected {
			t.Errorf("NeedsProbe(%q) = %v", location, !expected)
		}
	}
}

func probeTransport(t *testing.T, server transport.Transport) error {
	client, err := reliable.New(reliable.Config{
		Dial:         func(func(int)) (transport.Transport, error) { return server, nil },
		RetryTimeout: 30 * time.Second,
		DrawDuration: rand.N[time.Duration],
	})
	MustSucceed(t, err)
	return Probe(t.Context(), client, "")
}

func probeLocation(t *testing.T, location string, options transport.Options) error {
	return probeTransport(t, mustOpen(t, location, options))
}

func expectEmptyDirectory(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 0 {
		t.Errorf("the probe left %v, %v", entries, err)
	}
}

func TestProbeAcceptsLocalDirectory(t *testing.T) {
	directory := t.TempDir()
	MustSucceed(t, probeLocation(t, directory, transport.Options{}))
	expectEmptyDirectory(t, directory)
	ExpectError(t, probeLocation(t, filepath.Join(directory, "missing"), transport.Options{}), fs.ErrNotExist)
}

func TestProbeAcceptsOpenSSH(t *testing.T) {
	server, directory := sshtest.MustStart(t, sshtest.Config{}), t.TempDir()
	MustSucceed(t, probeLocation(t, server.GetURL(directory), server.GetOptions()))
	expectEmptyDirectory(t, directory)
}

func TestProbeRetriesTransientErrors(t *testing.T) {
	for seed := range int64(5) {
		directory := t.TempDir()
		server := mustStartFileServer(t, fileserver.Config{Root: directory, Faults: fileserver.Faults{AbortRate: 0.05, LostReplyRate: 0.02, Seed: seed}})
		MustSucceed(t, probeLocation(t, server.URL, transport.Options{}))
		expectEmptyDirectory(t, directory)
	}
}

func TestProbeRefusesServerThatOverwrites(t *testing.T) {
	executable, err := os.Executable()
	MustSucceed(t, err)
	server, directory := sshtest.MustStart(t, sshtest.Config{Subsystem: executable + " " + subsystemArgument + " fsync@openssh.com"}), t.TempDir()
	ExpectError(t, probeLocation(t, server.GetURL(directory), server.GetOptions()), transport.ErrRejected, "would lose data", "AAAABCDE", "OpenSSH")
	expectEmptyDirectory(t, directory)

	// Without the false extension it is refused even before the probe, and can still be read.
	server = sshtest.MustStart(t, sshtest.Config{Subsystem: executable + " " + subsystemArgument})
	ExpectError(t, probeLocation(t, server.GetURL(directory), server.GetOptions()), transport.ErrRejected, "fsync")
	MustSucceed(t, os.WriteFile(filepath.Join(directory, "file"), []byte("AAAA"), 0o666))
	client := mustOpen(t, server.GetURL(directory), server.GetOptions())
	ExpectError(t, client.Append(t.Context(), "file", []byte("B")), transport.ErrRejected, "fsync")
	if data, err := client.Read(t.Context(), "file", 0, 100); err != nil || string(data) != "AAAA" {
		t.Errorf("Read = %q, %v; expected AAAA", data, err)
	}
}

// A clone that has written before runs no Probe, although another program may serve the directory by now.
func TestAppendRefusesServerThatOverwritesWithoutAProbe(t *testing.T) {
	executable, err := os.Executable()
	MustSucceed(t, err)
	server, directory := sshtest.MustStart(t, sshtest.Config{Subsystem: executable + " " + subsystemArgument + " fsync@openssh.com"}), t.TempDir()
	MustSucceed(t, os.WriteFile(filepath.Join(directory, "file"), []byte("saved"), 0o666))
	client := mustOpen(t, server.GetURL(directory), server.GetOptions())
	for range 2 {
		ExpectError(t, client.Append(t.Context(), "file", []byte("new")), transport.ErrRejected, "would lose data")
	}
	if data, err := client.Read(t.Context(), "file", 0, 100); err != nil || string(data) != "saved" {
		t.Errorf("Read = %q, %v; expected the saved bytes", data, err)
	}
	MustSucceed(t, os.Remove(filepath.Join(directory, "file")))
	expectEmptyDirectory(t, directory)
}

func TestStorageIdentityChangesWithTheProgramAndTheFileSystem(t *testing.T) {
	executable, err := os.Executable()
	MustSucceed(t, err)
	identify := func(subsystem, directory string) string {
		server := sshtest.MustStart(t, sshtest.Config{Subsystem: subsystem})
		identity, err := mustOpen(t, server.GetURL(directory), server.GetOptions()).(transport.StorageIdentifier).IdentifyStorage(t.Context(), ".")
		MustSucceed(t, err)
		return identity
	}
	identity := identify("", t.TempDir())
	if identity == "" {
		t.Skip("the temporary directory's file system has no ID")
	}
	for name, test := range map[string]struct {
		identity string
		isEqual  bool
	}{
		"another directory":   {identify("", t.TempDir()), true},
		"another file system": {identify("", "/dev"), false},
		"a denied extension":  {identify("internal-sftp -P hardlink", t.TempDir()), false},
	} {
		if isEqual := test.identity == identity; isEqual != test.isEqual {
			t.Errorf("%s has the same identity: %t, expected %t", name, isEqual, test.isEqual)
		}
	}
	if identity := identify(executable+" "+subsystemArgument+" fsync@openssh.com", t.TempDir()); identity != "" {
		t.Errorf("another SFTP server has the identity %q, expected none", identity)
	}
}

func TestProbeRefusesServerThatDeniesRequests(t *testing.T) {
	for _, deniedRequest := range []string{"fsetstat", "mkdir", "posix-rename", "fsync"} {
		server, directory := sshtest.MustStart(t, sshtest.Config{Subsystem: "internal-sftp -P " + deniedRequest}), t.TempDir()
		ExpectError(t, probeLocation(t, server.GetURL(directory), server.GetOptions()), transport.ErrRejected)
		expectEmptyDirectory(t, directory)
	}
}

func TestProbeRefusesServerThatFailsToSyncADirectory(t *testing.T) {
	const serverPath = "/usr/lib/openssh/sftp-server"
	if _, err := os.Stat(serverPath); err != nil {
		t.Skip(err)
	}
	executable, err := os.Executable()
	MustSucceed(t, err)
	server, directory := sshtest.MustStart(t, sshtest.Config{Subsystem: executable + " " + filterArgument + " | " + serverPath}), t.TempDir()
	ExpectError(t, probeLocation(t, server.GetURL(directory), server.GetOptions()), transport.ErrRejected, "fails to sync a directory")
	expectEmptyDirectory(t, directory)
}

// defectiveStorage has one of the defects of `rclone serve sftp`.
type defectiveStorage struct {
	transport.Transport
	defectiveOperation string
}

func (s defectiveStorage) Append(ctx context.Context, name string, data []byte) error {
	if s.defectiveOperation == "append" {
		return s.Replace(ctx, name, data)
	}
	return s.Transport.Append(ctx, name, data)
}

func (s defectiveStorage) Truncate(ctx context.Context, name string, size int64) error {
	if s.defectiveOperation == "truncate" {
		return nil
	}
	return s.Transport.Truncate(ctx, name, size)
}

func (s defectiveStorage) Mkdir(ctx context.Context, name string) error {
	if err := s.Transport.Mkdir(ctx, name); s.defectiveOperation != "mkdir" {
		return err
	}
	return nil
}

func TestProbeNamesEachDefect(t *testing.T) {
	directory := t.TempDir()
	for _, operation := range []string{"append", "truncate", "mkdir"} {
		err := probeTransport(t, defectiveStorage{mustOpen(t, directory, transport.Options{}), operation})
		ExpectError(t, err, transport.ErrRejected, operation)
		expectEmptyDirectory(t, directory)
	}
}
