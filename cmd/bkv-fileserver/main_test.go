package main

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fileserver"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func mustWriteFile(t *testing.T, content string) string {
	filePath := filepath.Join(t.TempDir(), "file")
	MustSucceed(t, os.WriteFile(filePath, []byte(content), 0o600))
	return filePath
}

// mustWriteCertificate always writes the same certificate, because a process reads SSL_CERT_FILE only once.
func mustWriteCertificate(t *testing.T) (certificatePath, keyPath string) {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	MustSucceed(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	MustSucceed(t, err)
	return mustWriteFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))),
		mustWriteFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
}

func TestServeWithTLSAndTokens(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("SSL_CERT_FILE is not used on this system")
	}
	certificatePath, keyPath := mustWriteCertificate(t)
	t.Setenv("SSL_CERT_FILE", certificatePath)
	t.Setenv("BKV_FILESERVER_READ_TOKEN", "reader-secret")
	logPath := mustWriteFile(t, "earlier line\n")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	stdout, stdoutWriter := io.Pipe()
	result := make(chan error, 1)
	arguments := []string{"--root", filepath.Join(t.TempDir(), "new"), "--tls-cert", certificatePath, "--tls-key", keyPath,
		"--access-log", logPath, "--token-file", mustWriteFile(t, "\uFEFF# lab 1\r\n\r\nwriter-secret\r\n")}
	go func() {
		err := runServer(ctx, arguments, stdoutWriter, io.Discard)
		stdoutWriter.CloseWithError(err)
		result <- err
	}()
	line, err := bufio.NewReader(stdout).ReadString('\n')
	MustSucceed(t, err)
	serverURL := strings.TrimPrefix(strings.TrimSpace(line), "listening on ")
	writer, writerErr := dial.Open(serverURL, transport.Options{Token: "writer-secret"})
	reader, readerErr := dial.Open(serverURL, transport.Options{Token: "reader-secret"})
	MustSucceed(t, errors.Join(writerErr, readerErr))
	MustSucceed(t, writer.Append(ctx, "file", []byte("data")))
	ExpectError(t, reader.Delete(ctx, "file"), transport.ErrRejected)
	if data, err := reader.Read(ctx, "file", 0, 10); err != nil || string(data) != "data" {
		t.Errorf("Read = %q, %v; expected data", data, err)
	}
	stop()
	MustSucceed(t, errors.Join(<-result, writer.Close(), reader.Close()))
	accessLog, err := os.ReadFile(logPath)
	if text := string(accessLog); err != nil || strings.Count(text, "\n") != 4 || strings.Contains(text, "secret") || !strings.HasPrefix(serverURL, "https://") {
		t.Errorf("URL %s, access log %q, %v; expected https and 3 appended lines without a token", serverURL, text, err)
	}
}

func TestFaultFlags(t *testing.T) {
	config, _, err := parseArguments(strings.Fields("--abort-rate 0.05 --lost-reply-rate=0.01 --stall-rate 1 --stall 2s --latency 40ms --bandwidth 12.5e6 --seed 7"), io.Discard)
	expected := fileserver.Faults{AbortRate: 0.05, LostReplyRate: 0.01, StallRate: 1, Stall: 2 * time.Second, Latency: 40 * time.Millisecond, Bandwidth: 12_500_000, Seed: 7}
	if err != nil || config.Faults != expected {
		t.Errorf("faults %+v, %v; expected %+v", config.Faults, err, expected)
	}
}

func TestInvalidArguments(t *testing.T) {
	tokenPath := mustWriteFile(t, "one-secret")
	for _, arguments := range [][]string{
		{"--seed", "1", "--seed", "2"}, {"--token-file", ""},
		{"--root", ""}, {"--unknown"}, {"extra"}, {"--abort-rate", "2"}, {"--stall-rate", "NaN"}, {"--latency", "-1s"}, {"--bandwidth", "-1"},
		{"--listen", "127.0.0.1"}, {"--tls-key", tokenPath}, {"--token-file", mustWriteFile(t, "# none\n")},
		{"--token-file", mustWriteFile(t, "spaced secret")}, {"--token-file", tokenPath, "--read-token-file", tokenPath},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		err := runServer(ctx, append([]string{"--root", t.TempDir()}, arguments...), io.Discard, io.Discard)
		if !errors.Is(err, failure.ErrInvalid) || strings.Contains(fmt.Sprint(err), "secret") {
			t.Errorf("%q: error %v, expected invalid input without a token", arguments, err)
		}
	}
}

func TestPrintVersion(t *testing.T) {
	var stdout strings.Builder
	if err := runServer(t.Context(), []string{"--version"}, &stdout, io.Discard); !errors.Is(err, pflag.ErrHelp) || !strings.Contains(stdout.String(), runtime.Version()) {
		t.Errorf("--version printed %q and returned %v", stdout.String(), err)
	}
}
