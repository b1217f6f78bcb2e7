package sftpfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/pkg/sftp"
	"golang.org/x/crypto/ssh"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/sshconn"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

// BenchmarkRoundTrips compares this package with pkg/sftp at a round-trip time of 40 ms.
func BenchmarkRoundTrips(b *testing.B) {
	const roundTripTime = 40 * time.Millisecond
	ctx, directory, data := b.Context(), b.TempDir(), make([]byte, 700_000)
	proxy := mustStartProxy(b, sshtest.ProxyConfig{RoundTripTime: roundTripTime})
	client, filePath := mustOpen(b, proxy.Endpoint, directory, nil), filepath.Join(directory, "file")
	transporttest.MustSucceed(b, client.Append(ctx, "file", data))
	connectPeer := func() *sftp.Client {
		route, err := sshconn.ResolveRoute(ctx, client.target, client.options)
		transporttest.MustSucceed(b, err)
		defer route.Close()
		connection, err := route.Dial(ctx, func(transport.Signal) {})
		transporttest.MustSucceed(b, err)
		peer, err := sftp.NewClient(connection.Conn.(*ssh.Client), sftp.MaxPacketUnchecked(maxPacketDataSize), sftp.UseConcurrentWrites(true))
		transporttest.MustSucceed(b, err)
		return peer
	}
	peer := connectPeer()
	usePeerFile := func(name string, flags int, action func(*sftp.File) error) error {
		file, err := peer.OpenFile(name, flags)
		if err != nil {
			return err
		}
		return errors.Join(action(file), file.Close())
	}
	for _, operation := range []struct {
		name string
		run  func() error
	}{
		{"connect+stat/batch", func() error {
			fresh := mustOpen(b, proxy.Endpoint, directory, nil)
			return errors.Join(statRoot(ctx, fresh), fresh.Close())
		}},
		{"connect+stat/pkg-sftp", func() error { _, err := connectPeer().Stat(directory); return err }},
		{"append/batch", func() error { return client.Append(ctx, "file", data) }},
		{"append/pkg-sftp", func() error {
			return usePeerFile(filePath, os.O_WRONLY|os.O_APPEND, func(file *sftp.File) error { _, err := file.Write(data); return errors.Join(err, file.Sync()) })
		}},
		{"read/batch", func() error { _, err := client.Read(ctx, "file", 0, 4096); return err }},
		{"read/pkg-sftp", func() error {
			return usePeerFile(filePath, os.O_RDONLY, func(file *sftp.File) error { _, err := io.ReadFull(file, data[:4096]); return err })
		}},
		{"list/batch", func() error { _, err := client.List(ctx, "."); return err }},
		{"list/pkg-sftp", func() error { _, err := peer.ReadDir(directory); return err }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for b.Loop() {
				transporttest.MustSucceed(b, operation.run())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(roundTripTime)/float64(b.N), "round-trips/op")
		})
	}
}
