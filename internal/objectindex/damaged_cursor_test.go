package objectindex

import (
	"context"
	"path"
	"testing"
)

// Bit rot in the catalog invalidates a cursor that is not the manifest's last one. The run that starts
// there is then lost, and upkeep cannot read the record from that cursor.
func TestUpkeepDoesNotStartAtADamagedCursor(t *testing.T) {
	t.Parallel()
	const damagedOffset = 10
	for name, endOffset := range map[string]int64{"last run": 20, "inner run": 30} {
		t.Run(name, func(t *testing.T) {
			server, record := newMemoryServer(), testRecord{}
			x := mustOpen(t, server, record)
			for offset := int64(0); offset < endOffset; offset += 10 {
				mustSucceed(t, record.addEntries(t.Context(), x, offset, offset+10))
			}
			mustSucceed(t, server.Delete(t.Context(), path.Join(Directory, x.view.Load().runs[1].getName())))
			x.verifyCursor = func(_ context.Context, cursor Cursor) (bool, error) { return cursor.Offset != damagedOffset, nil }

			_, err := x.Verify(t.Context())
			mustSucceed(t, err)
			gap, _, err := x.FindGap(t.Context())
			mustSucceed(t, err)
			if gap.From.Offset == damagedOffset || x.GetCursor().Offset == damagedOffset {
				t.Fatalf("gap is %+v and cursor is %+v, expected neither at offset %d", gap, x.GetCursor(), damagedOffset)
			}
			_, err = record.runUpkeep(t.Context(), x, endOffset)
			mustSucceed(t, err)
			mustFindAll(t, server, record, endOffset)
		})
	}
}
