package transport

import "context"

type uploadObserverKey struct{}

// WithUploadObserver returns a context under which a Transport may call onProgress, concurrently, when the
// server's host has received more of a large request that the server cannot answer yet. An observer that ctx
// already has is called too.
func WithUploadObserver(ctx context.Context, onProgress func()) context.Context {
	if outer := GetUploadObserver(ctx); outer != nil {
		return context.WithValue(ctx, uploadObserverKey{}, func() { outer(); onProgress() })
	}
	return context.WithValue(ctx, uploadObserverKey{}, onProgress)
}

// GetUploadObserver returns the onProgress of WithUploadObserver, or nil.
func GetUploadObserver(ctx context.Context) func() {
	onProgress, _ := ctx.Value(uploadObserverKey{}).(func())
	return onProgress
}
