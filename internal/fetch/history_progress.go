package fetch

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote/download"
)

// The prefixes of the side files that hold a download.CommitProgress. They differ, so that a fetch does not continue
// a download of deferred history.
const (
	fetchProgressPrefix    = "fetch-progress"
	deferredProgressPrefix = "history-progress"
)

// fetchWholeHistory stores all ancestors of refs in a lazy clone, and adds them to the graph. It continues an interrupted
// call with the same filePrefix. The progress is only a hint, as completeClosures downloads any commit that is still absent.
func fetchWholeHistory(
	ctx context.Context, session *mirror.Session, m *mirror.Member, refs []lengthlog.Ref, downloader *Downloader, filePrefix string,
) error {
	var options download.CommitOptions
	hasProgressFile := false
	if files, hasFiles := session.Local.Store.(mirror.Files); hasFiles && len(refs) > 0 {
		fileName := fmt.Sprintf("%s-%s", filePrefix, lengthlog.ComputeDigest([]byte(m.URL)))
		if encoded, err := files.ReadFile(fileName); err != nil || json.Unmarshal(encoded, &options.Progress) != nil {
			options.Progress = download.CommitProgress{}
		}
		hasProgressFile = len(options.Progress.Stored) > 0
		options.SaveProgress = func(progress download.CommitProgress) {
			isDurable := len(progress.Stored) == 0 // only such a write frees the space of earlier versions
			if encoded, err := json.Marshal(progress); err == nil && files.WriteFile(fileName, encoded, isDurable) == nil {
				hasProgressFile = true
			}
		}
	}
	if err := fetchCommits(ctx, m, session.Local, refs, options); err != nil {
		return err
	}
	err := completeClosures(ctx, session, GetHeads(refs), downloader)
	if err == nil && hasProgressFile {
		options.SaveProgress(download.CommitProgress{})
	}
	return err
}
