package dial

import (
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/fileserver"
	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

func mustOpen(t *testing.T, location string, options transport.Options) transport.Transport {
	t.Helper()
	opened, err := Open(location, options)
	transporttest.MustSucceed(t, err)
	t.Cleanup(func() { opened.Close() })
	return opened
}

func mustStartFileServer(t *testing.T, config fileserver.Config) *fileserver.Server {
	t.Helper()
	server, err := fileserver.Start(config)
	transporttest.MustSucceed(t, err)
	t.Cleanup(func() { server.Close() })
	return server
}

func TestLocalConformance(t *testing.T) {
	transporttest.RunSuite(t, func(t *testing.T, onReceive func(int)) transport.Transport {
		return mustOpen(t, filepath.Join(t.TempDir(), "remote"), transport.Options{OnReceive: onReceive})
	})
}

func TestHTTPConformance(t *testing.T) {
	transporttest.RunSuite(t, func(t *testing.T, onReceive func(int)) transport.Transport {
		server := mustStartFileServer(t, fileserver.Config{Root: t.TempDir(), ReadWriteTokens: []string{"token"}})
		return mustOpen(t, server.URL+"/remote", transport.Options{Token: "token", OnReceive: onReceive})
	})
}

func runSFTPSuite(t *testing.T, config sshtest.Config) {
	config.Directives = append(config.Directives, "MaxStartups 100")
	server := sshtest.MustStart(t, config)
	transporttest.RunSuite(t, func(t *testing.T, onReceive func(int)) transport.Transport {
		options := server.GetOptions()
		options.OnReceive = onReceive
		return mustOpen(t, server.GetURL(filepath.Join(t.TempDir(), "remote")), options)
	})
}

func TestSFTPConformance(t *testing.T) { runSFTPSuite(t, sshtest.Config{}) }
