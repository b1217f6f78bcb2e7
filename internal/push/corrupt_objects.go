package push

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// maxRewriteSize is the number of bytes of objects that are written at once.
const maxRewriteSize = 8 << 20

// rewriteCorruptObjects commits on m the listed objects that the clone has. Clients find them by hash.
func (p *pairPush) rewriteCorruptObjects(ctx context.Context, m *mirror.Member) error {
	hashes := p.ReadCorruptObjects(m)
	for len(hashes) > 0 {
		var records []download.ObjectRecord
		for byteCount := 0; len(hashes) > 0 && byteCount < maxRewriteSize; hashes = hashes[1:] {
			if record, err := p.Local.Store.AppendRecord(nil, hashes[0]); err == nil {
				records = append(records, download.ObjectRecord{Hash: hashes[0], Record: record})
				byteCount += pack.GetMaxPlainSize(record)
			}
		}
		if len(records) > 0 {
			if err := upload.WriteObjects(ctx, m.Server, records); err != nil {
				return fmt.Errorf("write the objects that were corrupt: %w", err)
			}
		}
		p.WriteCorruptObjects(m, hashes)
	}
	return nil
}
