package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
)

func measureDirectory(root string) (size int64) {
	_ = filepath.WalkDir(root, func(_ string, entry os.DirEntry, err error) error { // a concurrent replace removes a temporary file
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// smallDisk rejects a write that would make its directory exceed capacity.
type smallDisk struct {
	transport.Transport
	root     string
	capacity *atomic.Int64
}

func (d smallDisk) Append(ctx context.Context, path string, data []byte) error {
	if measureDirectory(d.root)+int64(len(data)) > d.capacity.Load() {
		return transport.ErrNoSpace
	}
	return d.Transport.Append(ctx, path, data)
}

func (d smallDisk) Replace(ctx context.Context, path string, data []byte) error {
	if measureDirectory(d.root)+int64(len(data)) > d.capacity.Load() {
		return transport.ErrNoSpace
	}
	return d.Transport.Replace(ctx, path, data)
}

// reportingDisk is a smallDisk that reports its free space.
type reportingDisk struct{ smallDisk }

func (d reportingDisk) ReadSpace(context.Context) (transport.Space, error) {
	return transport.Space{FreeBytes: d.capacity.Load() - measureDirectory(d.root), TotalBytes: d.capacity.Load()}, nil
}

func TestFullDiskLeavesTheOldFormatWorking(t *testing.T) {
	t.Parallel()
	for _, freeBytes := range []int64{16 << 10, 200 << 10, 400 << 10, 500 << 10} {
		for _, reportsSpace := range []bool{false, true} {
			t.Run(fmt.Sprint(freeBytes, reportsSpace), func(t *testing.T) {
				t.Parallel()
				f := openFixture(t, "long-2")
				disk := smallDisk{root: f.Roots[1], capacity: &atomic.Int64{}}
				disk.capacity.Store(measureDirectory(disk.root) + freeBytes)
				f.Remote = f.WithTransport(1, func(server transport.Transport) transport.Transport {
					limited := smallDisk{server, disk.root, disk.capacity}
					if reportsSpace {
						return reportingDisk{limited}
					}
					return limited
				})
				if err := f.upgrade(); !errors.Is(err, transport.ErrNoSpace) || f.hasMarkedFormat() {
					t.Fatalf("upgrade = %v, expected ErrNoSpace before the fence", err)
				}
				if packs := f.GlobFiles(1, "store-*/packs/*/*"); reportsSpace && len(packs) > 0 {
					t.Errorf("the upgrade has written %d files, expected none", len(packs))
				}
				if left, needed := disk.capacity.Load()-measureDirectory(disk.root), min(freeBytes/2, 128<<10); left < needed {
					t.Errorf("%d bytes are left for the pushes of the old format, expected at least %d", left, needed)
				}
				disk.capacity.Store(1 << 30)
				f.completeUpgrade()
				f.expectContent(f.openClone("lab"))
			})
		}
	}
}
