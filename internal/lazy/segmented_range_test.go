package lazy_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
)

func TestKnownIssueRangeOfAnAppendOnlyFileDownloadsAllSegments(t *testing.T) {
	t.Parallel()
	ctx, servers, directory := t.Context(), NewLocal(t, 1), t.TempDir()
	author, content := servers.CloneFrom(), ""
	for index := range 3 {
		content += strings.Repeat(fmt.Sprintln("reading", index), 10_000)
		MustSucceed(os.WriteFile(filepath.Join(directory, "pump.log"), []byte(content), 0o666))
		MustReturn(author.ImportDirectory(ctx, directory, bkv.ImportOptions{AppendOnly: []string{"*.log"}, CommitMessage: "Extend the log"}))
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	root := CollectItems(author.Log(ctx, "main"))[0].Tree
	first := CollectItems(tree.Scan(ctx, GetStore(author), root, []byte(segment.GetPrefix("pump.log"))))[0]
	reader := servers.CloneLazily()
	entry := MustReturn(MustReturn(reader.OpenSnapshot(ctx, "main")).Stat(ctx, "pump.log"))
	if !GetStore(reader).NeedsDownload(first.Value.Hash) {
		t.Fatal("the clone has the first segment before any read")
	}
	CollectItems(reader.ReadRanges(ctx, []bkv.Range{{Entry: entry, Offset: entry.Size - 10, Length: 10}}))
	var failure error
	if !GetStore(reader).NeedsDownload(first.Value.Hash) {
		failure = fmt.Errorf("a read of the last 10 of %d bytes has downloaded the first segment", entry.Size)
	}
	knownissue.ExpectFailure(t, "ZL9", "downloaded the first segment", failure)
}
