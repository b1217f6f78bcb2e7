package upload

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/value"
)

// unsentObject is an object to send.
type unsentObject struct {
	hash object.Hash
	kind object.Kind
	// deltaRecord, if not nil, is sent in place of the standalone record.
	deltaRecord []byte
	// required, if not zero, makes the object a dependent. If the server has an intact copy of required, only
	// deltaRecord is sent.
	required object.Hash
	// isReused is set if omitting the object needs a reuse path.
	isReused bool
}

func (o unsentObject) appendRecord(buffer []byte, local remote.Store) ([]byte, error) {
	if o.deltaRecord != nil {
		return append(buffer, o.deltaRecord...), nil
	}
	return local.AppendRecord(buffer, o.hash)
}

// setBase sets bases[key] to base. It stores no zero value, as most objects have none.
func setBase(bases map[shortHash]object.Hash, key shortHash, base object.Hash) {
	if base.IsZero() {
		delete(bases, key)
	} else {
		bases[key] = base
	}
}

// selectDelta returns the clone's delta record of hash and its base, if that is in replaced. The server then has the
// base in the closure of a parent commit (I5).
func (s *sender) selectDelta(hash object.Hash, replaced value.BlobSet) (record []byte, base object.Hash) {
	if len(replaced) == 0 {
		return nil, object.Hash{}
	}
	record = s.upload.local.Store.ReadDelta(hash)
	if base = pack.GetDeltaBase(record); base.IsZero() || !replaced.PermitsBase(base) {
		return nil, object.Hash{}
	}
	return record, base
}

// dropUnprovenDeltas removes from batch each delta that does not decode to its object. The clone may have stored it
// unverified, and may lack an intact base, without which it could not heal a server's copy.
func dropUnprovenDeltas(ctx context.Context, local object.Reader, batch []unsentObject) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range batch {
		if next := &batch[index]; next.deltaRecord != nil {
			group.Go(func() error {
				if pack.VerifyDelta(ctx, local, next.deltaRecord, next.hash) != nil {
					next.deltaRecord = nil
				}
				return nil
			})
		}
	}
	_ = group.Wait() // The functions return no error.
}
