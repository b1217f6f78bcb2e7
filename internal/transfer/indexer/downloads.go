package indexer

import (
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/transfer/download"
)

const (
	// Downloaded objects beyond maxDownloadMemorySize are held in a temporary file.
	maxDownloadMemorySize = 8 << 20
	// That file is discarded once it exceeds maxDownloadFileSize, or after maxDownloadUseCount pieces of work. That also bounds what the downloader has learned.
	maxDownloadFileSize = 256 << 20
	maxDownloadUseCount = 16
)

// downloads has the commits and tree nodes that consecutive pieces of work share, as one slice can have those of many.
type downloads struct {
	overlay    *objectcache.Overlay
	downloader *download.Downloader
	useCount   int
}

func (d *downloads) close() {
	if d.overlay != nil {
		d.overlay.Close()
	}
	*d = downloads{}
}

// getDownloader returns the downloader for one piece of work on the ancestry index or the key index.
func (u *update) getDownloader() *download.Downloader {
	d := &u.downloads
	isInsidePush := u.plan != nil && u.plan.commits != nil
	if d.overlay == nil || !isInsidePush && (d.overlay.GetFileSize() > maxDownloadFileSize || d.useCount >= maxDownloadUseCount) {
		d.close()
		d.overlay = objectcache.NewBoundedOverlay(pipeline.SelectBufferSize[int64](maxDownloadMemorySize, maxDownloadMemorySize/8))
		d.downloader = download.NewDownloader(u.session, d.overlay, download.Options{Members: u.members, IsQuiet: true, ReducesCache: true})
	}
	d.useCount++
	return d.downloader
}
