package bench

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"iter"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"unicode/utf8"

	"github.com/cuvela/bkv/internal/failure"
)

// The standard push: StandardValueCount new values whose sizes average StandardValueSize bytes.
const (
	StandardValueCount = 50
	StandardValueSize  = 37_000
)

// The small push: SmallValueCount new values whose sizes average SmallValueSize bytes.
const (
	SmallValueCount = 3
	SmallValueSize  = 2000
)

// NewRandom returns a generator that depends only on seed and name.
func NewRandom(seed uint64, name string) *rand.Rand {
	digest := fnv.New64a()
	digest.Write([]byte(name))
	return rand.New(rand.NewPCG(seed, digest.Sum64()))
}

// GenerateSize returns a log-normal size of at least 1, with sigma 1 and the given mean.
func GenerateSize(random *rand.Rand, mean int) int {
	return max(1, int(float64(mean)*math.Exp(random.NormFloat64()-0.5)))
}

// GenerateKey returns prefix followed by 16 uniform hexadecimal digits.
func GenerateKey(random *rand.Rand, prefix string) string {
	return fmt.Sprintf("%s%016x", prefix, random.Uint64())
}

// GenerateCSV returns exactly size bytes of CSV text, with eight random decimals in each row.
func GenerateCSV(random *rand.Rand, size int) []byte {
	const fieldSize = len("123.456789,")
	data := make([]byte, 0, size+fieldSize)
	for column := 1; len(data) < size; column++ {
		number := random.Uint32N(1_000_000_000)
		var field [fieldSize]byte
		for index := fieldSize - 2; index >= 0; index-- {
			if index != 3 {
				field[index] = '0' + byte(number%10)
				number /= 10
			}
		}
		field[3], field[fieldSize-1] = '.', ','
		if column%8 == 0 {
			field[fieldSize-1] = '\n'
		}
		data = append(data, field[:]...)
	}
	return data[:size]
}

// Record is one JSON Lines record of "bkv import" and "bkv export": a value, a deletion or a commit.
// Value must not be empty.
type Record struct {
	Key    string `json:"key,omitempty"`
	Value  string `json:"value,omitempty"`
	Delete bool   `json:"delete,omitempty"`
	Commit string `json:"commit,omitempty"`
}

// EncodedRecord is a Record whose value is in Bytes if it is not UTF-8.
type EncodedRecord struct {
	Record
	Bytes []byte `json:"value_base64,omitempty"`
}

// Import streams records into "bkv import -". The result's duration includes generating them.
func (c *Client) Import(ctx context.Context, records iter.Seq[Record]) (Result, error) {
	command := c.NewCommand(ctx, "--json", "import", "-")
	input, err := command.StdinPipe()
	if err != nil {
		return Result{}, err
	}
	process := StartProcess(command)
	writeErr := WriteRecords(input, records)
	input.Close()
	result := process.Wait()
	return result, errors.Join(result.Err(), writeErr)
}

// Commit stages records and commits them with message.
func (c *Client) Commit(ctx context.Context, message string, records ...Record) error {
	_, err := c.Import(ctx, slices.Values(append(slices.Clip(records), Record{Commit: message})))
	return err
}

// WriteRecords writes records as JSON Lines.
func WriteRecords(output io.Writer, records iter.Seq[Record]) error {
	buffered := bufio.NewWriterSize(output, 1<<16)
	encoder := json.NewEncoder(buffered)
	for record := range records {
		encoded := EncodedRecord{Record: record}
		if !utf8.ValidString(record.Value) {
			encoded.Value, encoded.Bytes = "", []byte(record.Value)
		}
		if err := encoder.Encode(encoded); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// Export calls visit for each record of "bkv export - flags", as it arrives.
func (c *Client) Export(ctx context.Context, visit func(Record) error, flags ...string) error {
	reader, writer := io.Pipe()
	command := c.NewCommand(ctx, append([]string{"export", "-"}, flags...)...)
	command.Stdout = writer
	process := StartProcess(command)
	defer process.Wait()
	defer reader.Close()
	go func() { writer.CloseWithError(process.Wait().Err()) }()
	for decoder := json.NewDecoder(reader); ; {
		var record EncodedRecord
		if err := decoder.Decode(&record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		record.Value += string(record.Bytes)
		if err := visit(record.Record); err != nil {
			return err
		}
	}
}

// MeasureDirectory returns the total size of the files below directory. It skips files that are
// deleted meanwhile.
func MeasureDirectory(directory string) (int64, error) {
	var byteCount int64
	err := filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return failure.Ignore(err, fs.ErrNotExist)
	})
	return byteCount, err
}
