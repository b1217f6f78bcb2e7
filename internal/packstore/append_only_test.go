package packstore

import (
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// appendOnlyTransport rejects the replace of an existing file, apart from syncFileName unless isReadOnly is set.
type appendOnlyTransport struct {
	transport.Transport
	isReadOnly *bool
}

func (a appendOnlyTransport) Replace(ctx context.Context, name string, data []byte) error {
	if _, err := a.Stat(ctx, name); *a.isReadOnly || err == nil && path.Base(name) != syncFileName {
		return transport.ErrRejected
	}
	return a.Transport.Replace(ctx, name, data)
}

func TestAppendOnlyFileCountsAsWrittenOnlyIfItIsDurableAndEqual(t *testing.T) {
	first := newSlice(t, 1, 0, []byte("first"))
	second := newSlice(t, 2, first.Address.GetEnd(), []byte("second"))
	addresses := []slice.Address{first.Address, second.Address}
	for name, write := range map[string]func(Store) (filePath string, _ error){
		"seal": func(s Store) (string, error) {
			return s.GetPackPath(testPackID, SealSuffix), s.Seal(t.Context(), testPackID)
		},
		"side file": func(s Store) (string, error) {
			return s.GetSidePath(first.Address), s.WriteSideFile(t.Context(), first.Address, first.Data)
		},
		"range file": func(s Store) (string, error) {
			return s.GetRangePath(NewRangeFile(addresses)), s.WriteCopy(t.Context(), addresses, slices.Concat(first.Data, second.Data), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			root, isReadOnly := t.TempDir(), false
			MustSucceed(t, os.MkdirAll(filepath.Join(root, "store", PackDirectory), 0o777))
			client, err := backend.Environment{Dial: func(url string, _ func(int)) (transport.Transport, error) {
				opened, err := dial.Open(url, transport.Options{})
				return appendOnlyTransport{opened, &isReadOnly}, err
			}}.WithDefaults().NewClient(root, 0, func(limit time.Duration) time.Duration { return limit / 2 })
			MustSucceed(t, err)
			defer client.Close()
			expectWrite := func(state string, expectedErr error) string {
				filePath, err := write(Store{Client: client, Directory: "store"})
				if !errors.Is(err, expectedErr) {
					t.Fatalf("the write over %s returned %v, expected %v", state, err, expectedErr)
				}
				return filepath.Join(root, filePath)
			}

			localPath := expectWrite("no file", nil)
			expectWrite("an equal file", nil)
			isReadOnly = true
			expectWrite("a file whose directory cannot be synced", transport.ErrRejected)
			isReadOnly = false
			data, err := os.ReadFile(localPath)
			MustSucceed(t, errors.Join(err, os.WriteFile(localPath, append(data, 0), 0o600)))
			expectWrite("a longer file", transport.ErrRejected)
			MustSucceed(t, os.WriteFile(localPath, make([]byte, max(len(data), 1)), 0o600))
			expectWrite("a zeroed file", transport.ErrRejected)
		})
	}
}
