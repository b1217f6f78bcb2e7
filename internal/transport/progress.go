package transport

import "context"

type uploadObserverKey struct{}

// WithUploadObserver returns a context under which a Transport may call onProgress, concurrently, when the
// server's host has received more of a large request that the server cannot answer yet.
func WithUploadObserver(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, uploadObserverKey{}, onProgress)
}

// GetUploadObserver returns the onProgress of WithUploadObserver, or nil.
func GetUploadObserver(ctx context.Context) func() {
	onProgress, _ := ctx.Value(uploadObserverKey{}).(func())
	return onProgress
}
