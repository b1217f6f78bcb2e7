package bench

import (
	"bytes"
	"io"
	"os"

	"github.com/cuvela/bkv/internal/fileserver"
)

// Request is one line of a server's access log.
type Request = fileserver.AccessRecord

// ReadAccessLog returns the requests that are logged from byte offset onwards, and the offset at
// which to continue.
func (s *Server) ReadAccessLog(offset int64) ([]Request, int64, error) {
	file, err := os.Open(s.AccessLogPath)
	if err != nil {
		return nil, offset, err
	}
	defer file.Close()
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return nil, offset, err
	}
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, offset, err
	}
	data = data[:bytes.LastIndexByte(data, '\n')+1]
	requests, err := DecodeJSONLines[Request](data)
	return requests, offset + int64(len(data)), err
}
