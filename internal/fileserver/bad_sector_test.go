package fileserver

import (
	"io"
	"syscall"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// badFile cannot be read from badOffset on.
type badFile struct{ badOffset int64 }

func (b badFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) > b.badOffset {
		return int(max(b.badOffset-offset, 0)), syscall.EIO
	}
	return len(buffer), nil
}

func TestOnlyARangeThatBeginsInABadSectorIsUnreadable(t *testing.T) {
	for offset, expected := range map[int64]error{511: nil, 512: transport.ErrUnreadable} {
		opened := local.Range{SectionReader: io.NewSectionReader(badFile{512}, offset, 100), Closer: io.NopCloser(nil)}
		if _, err := checkFirstByte(opened, nil); expected == nil {
			MustSucceed(t, err)
		} else {
			ExpectError(t, err, expected)
		}
	}
}
