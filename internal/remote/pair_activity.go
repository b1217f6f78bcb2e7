package remote

import (
	"context"
	"math"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// maxActivityReadSize holds about 25 entries. Under overload every client reads it repeatedly.
const maxActivityReadSize = 8 << 10

// NewPairActivityCheck returns a function that reports whether, since its previous call, a push that had reached
// both servers of the pair has committed on s. It samples the latest entries. It uses only s.Client, so it may run
// concurrently with the methods of s.
func (s *Server) NewPairActivityCheck() func(context.Context) (bool, error) {
	checkedSize := int64(math.MaxInt64)
	return func(ctx context.Context) (bool, error) {
		info, err := s.Client.Stat(ctx, LengthsPath)
		if err != nil {
			return false, err
		}
		length := min(info.Size-checkedSize, maxActivityReadSize)
		if checkedSize = info.Size; length <= 0 {
			return false, nil
		}
		data, err := s.Client.Read(ctx, LengthsPath, info.Size-length, length)
		for _, entry := range lengthlog.DecodeEntries(data) {
			stamp, isAnnotated := DecodeAnnotation(entry.Push)
			if len(entry.Updates) > 0 && isAnnotated && stamp.Flags&FlagSingleCopy == 0 {
				return true, nil
			}
		}
		return false, err
	}
}
