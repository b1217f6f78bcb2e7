package verify_test

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/fileserver"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestVerifyNamesADamagedObjectAndRepairReplacesOnlyItsSlice(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	path := CorruptValue(t, servers.GlobFiles(1, "packs/*.data"), ReadAllValues(t, lab, "main")["labbase/7"])
	result, err := bkv.VerifyRemote(t.Context(), servers.URLs, bkv.VerifyRemoteOptions{}, servers.Options.Remote)
	if !errors.Is(err, bkv.ErrCorrupt) || len(result.Problems) != 1 {
		t.Fatalf("verify = %v with problems %v, expected one", err, result.Problems)
	}
	if problem := result.Problems[0]; problem.URL != servers.URLs[1] || !strings.HasSuffix(filepath.ToSlash(path), problem.Path) || problem.Object.IsZero() {
		t.Errorf("problem = %+v, expected an object in %s", problem, path)
	}
	repaired := ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
	if epoch := MustReturn(lab.GetRemoteStatus(t.Context(), ""))[1].Epoch; epoch != 2 {
		t.Errorf("epoch = %d, expected the one that every repair starts", epoch)
	}
	if repaired.DataBytes > 20<<10 || repaired.Servers[1].Loss != "" {
		t.Errorf("the repair sent %d bytes or took the server out of service, expected one part", repaired.DataBytes)
	}
	servers.ExpectIntact(lab)
}

func TestVerifyNeedsNoWriteAccessAndToleratesDerivedDamage(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	MustReturn(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	CommitRandomValues(t, lab, "unindexed", 300, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	var urls []string
	for _, root := range servers.Roots {
		server := MustReturn(fileserver.Start(fileserver.Config{Root: root, ReadOnlyTokens: []string{"reader-token-0123456789"}}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	options := bkv.RemoteOptions{Token: "reader-token-0123456789"}
	quick := MustReturn(bkv.VerifyRemote(ctx, urls, bkv.VerifyRemoteOptions{Quick: true}, options))
	if *quick.Comparison != (bkv.Comparison{First: urls[0], Second: urls[1]}) || quick.IndexBytes > 16<<10 {
		t.Errorf("comparison = %+v after %d bytes, expected equal sets after a few kilobytes", quick.Comparison, quick.IndexBytes)
	}
	for _, path := range slices.Concat(servers.GlobFiles(0, "buckets/check*"), servers.GlobFiles(0, "buckets/objects/*")) {
		EditFile(path, func(data []byte) []byte { return data[:len(data)/2] })
	}
	for _, path := range append(servers.GlobFiles(0, "packs/*"), servers.GlobFiles(0, "lengths")...) {
		EditFile(path, func(data []byte) []byte { return append(data, "\xfetail"...) })
	}
	if result, err := bkv.VerifyRemote(ctx, urls, bkv.VerifyRemoteOptions{}, options); err != nil || result.CommitCount == 0 {
		t.Errorf("verify = %+v, %v; expected no problem", result, err)
	}
	if status := MustReturn(bkv.GetRemoteStatus(ctx, urls, options))[0]; status.Health != bkv.ServerHealthy || status.UncommittedBytes != int64(5*2*status.PackCount) {
		t.Errorf("status = %+v, expected 5 uncommitted bytes in each pack file", status)
	}
}

func TestVerifyAcceptsASealWhoseFirstCopyIsCorrupt(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab, path := servers.PushHistory("lab"), filepath.Join(servers.Roots[0], "lengths")
	seal := lengthlog.Entry{Kind: lengthlog.KindSeal, Nonce: lengthlog.ID{1}, Epoch: 1, Packs: []lengthlog.ID{{2}}}
	var sealOffset int
	EditFile(path, func(data []byte) []byte {
		sealOffset = len(data)
		return append(data, MustReturn(seal.Encode())...)
	})
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	EditFile(path, func(data []byte) []byte {
		data[sealOffset+2] ^= 4
		return data
	})
	servers.ExpectIntact(lab)
}
