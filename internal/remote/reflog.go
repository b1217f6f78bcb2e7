package remote

import (
	"context"
	"strings"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// RefMove is an accepted change of a ref's head.
type RefMove struct {
	Head
	// Previous is zero if the ref was created.
	Previous object.Hash
	// Author and Time, in Unix seconds, are as the client stated them.
	Author string
	Time   int64
}

// IsCopyAuthor reports whether an entry of author copies heads, so that its time is not that of their push.
func IsCopyAuthor(author string) bool { return strings.HasPrefix(author, lengthlog.CopyAuthor) }

// ListRefMoves returns, oldest first, the moves of the refs that isSelected accepts. It follows Load.
func (s *Server) ListRefMoves(ctx context.Context, isSelected func(name string) bool) (moves []RefMove, err error) {
	tables := lengthlog.NewTables()
	err = s.ScanRecords(ctx, lengthlog.Position{}, -1, func(record *lengthlog.Record) error {
		count := len(moves)
		for _, update := range record.Updates {
			if previous := tables.Refs[update.Name].Head; previous != update.Head && isSelected(update.Name) {
				moves = append(moves, RefMove{Head{update.Name, update.Head}, previous, record.Author, record.Time})
			}
		}
		if tables.Apply(record) != lengthlog.Accepted {
			moves = moves[:count]
		}
		return nil
	})
	return moves, err
}
