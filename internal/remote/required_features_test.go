package remote

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// openLocalServer returns a session on an empty directory, whose path is the session's URL.
func openLocalServer(t *testing.T) *Server {
	dial := func(url string, onReceive func(int)) (transport.Transport, error) {
		return local.NewUnsynced(url, transport.Options{OnReceive: onReceive}), nil
	}
	server, err := NewServer(t.TempDir(), &ServerState{}, Environment{Dial: dial})
	MustSucceed(t, err)
	t.Cleanup(func() { server.Close() })
	return server
}

func TestUndecodableDataIsCorruptOnlyWithoutAnUnknownFeature(t *testing.T) {
	ctx := t.Context()
	for name, writeAndRead := range map[string]func(*Server) error{
		"entry": func(server *Server) error {
			encoded, err := (&lengthlog.Entry{Kind: 100, Nonce: lengthlog.ID{1}, Epoch: 1}).Encode()
			MustSucceed(t, err)
			MustSucceed(t, server.Client.Append(ctx, LengthsPath, encoded))
			return server.FlagLoss(ctx, server.Refresh(ctx))
		},
		"header": func(server *Server) error {
			header := []byte("\x81\x00")
			slice := lengthlog.Slice{Pack: lengthlog.ID{1}, HeaderLength: int64(len(header)), HeaderDigest: lengthlog.ComputeDigest(header)}
			MustSucceed(t, server.Client.Append(ctx, GetIndexPath(slice.Pack), header))
			_, err := server.ReadHeader(ctx, slice)
			return err
		},
	} {
		for _, hasFeature := range []bool{false, true} {
			server, format := openLocalServer(t), NewFormat(LatestVersion, lengthlog.ID{1}, 0, 1)
			MustSucceed(t, server.Create(ctx, format, 1))
			MustSucceed(t, server.Load(ctx, lengthlog.Selection{}))
			if hasFeature {
				extended := bytes.Replace(encodeFormat(format), []byte(`[]`), []byte(`["purge"]`), 1)
				MustSucceed(t, os.WriteFile(filepath.Join(server.URL, FormatPath), extended, 0o666))
			}
			err := writeAndRead(server)
			if errors.Is(err, transport.ErrRejected) != hasFeature || errors.Is(err, failure.ErrCorrupt) == hasFeature {
				t.Errorf("with hasFeature = %t, an unknown %s gave %v", hasFeature, name, err)
			}
			if hasFeature && server.IsStale() {
				t.Errorf("the %s of an unknown feature has caused a stale flag", name)
			}
		}
	}
}

func TestCheckRequiredFeaturesFailsIfTheFormatFileCannotBeRead(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := openLocalServer(t).CheckRequiredFeatures(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("CheckRequiredFeatures returned %v, expected context.Canceled", err)
	}
}
