package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// maxActivityReadSize holds about 200 entries.
const maxActivityReadSize = 64 << 10

// NewPairActivityCheck returns a function that reports whether, since its previous call, a push that had reached
// both servers of the pair has committed on s. It uses only s.Client, so it may run concurrently with the methods of s.
func (s *Server) NewPairActivityCheck() func(context.Context) (bool, error) {
	offset := int64(-1)
	return func(ctx context.Context) (bool, error) {
		if offset < 0 {
			info, err := s.Client.Stat(ctx, LengthsPath)
			if err == nil {
				offset = info.Size
			}
			return false, err
		}
		data, err := s.Client.Read(ctx, LengthsPath, offset, maxActivityReadSize)
		offset += int64(len(data))
		for _, entry := range lengthlog.DecodeEntries(data) {
			stamp, isAnnotated := DecodeAnnotation(entry.Push)
			if len(entry.Updates) > 0 && isAnnotated && stamp.Flags&FlagSingleCopy == 0 {
				return true, nil
			}
		}
		return false, err
	}
}
