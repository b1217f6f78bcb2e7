package upload_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// fillRandomly sets every field of value by reflection, so that a new one is tested too. Hashes and addresses often repeat.
func fillRandomly(random *rand.Rand, value reflect.Value) {
	if address, isAddress := reflect.TypeAssert[*slice.Address](value.Addr()); isAddress {
		number := random.IntN(4)
		*address = slice.Address{Offset: int64(number) << 20, Length: 1000, HeaderLength: 70, CommitLength: int64(number)}
		address.Pack[0], address.Digest[7] = byte(number), byte(number+1)
		return
	}
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case reflect.Int64:
		value.SetInt(random.Int64N(1 << 40))
	case reflect.String:
		value.SetString(fmt.Sprint("heads/", random.IntN(3)))
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillRandomly(random, value.Elem())
	case reflect.Struct:
		for index := range value.NumField() {
			fillRandomly(random, value.Field(index))
		}
	case reflect.Slice, reflect.Array:
		if value.Type().Elem().Kind() == reflect.Uint8 {
			copy(value.Bytes(), bytes.Repeat([]byte{byte(random.IntN(4))}, value.Len()))
			return
		} else if length := random.IntN(4); value.Kind() == reflect.Slice && length > 0 {
			value.Set(reflect.MakeSlice(value.Type(), length, length))
		}
		for index := range value.Len() {
			fillRandomly(random, value.Index(index))
		}
	default:
		panic(fmt.Sprint("unsupported type ", value.Type()))
	}
}

func generateUploads(seed uint64) (uploads []*upload.Upload) {
	fillRandomly(rand.New(rand.NewPCG(seed, 0)), reflect.ValueOf(&uploads).Elem())
	return uploads
}

func expectUploadsRoundTrip(t *testing.T, uploads []*upload.Upload) {
	if decoded, err := upload.DecodeUploads(upload.EncodeUploads(uploads)); err != nil || !reflect.DeepEqual(decoded, uploads) {
		t.Fatalf("DecodeUploads = %s, %v; expected %s", MustReturn(json.Marshal(decoded)), err, MustReturn(json.Marshal(uploads)))
	}
}

func TestEncodedUploadsKeepEveryField(t *testing.T) {
	for seed := range uint64(500) {
		expectUploadsRoundTrip(t, generateUploads(seed))
	}
}

func FuzzDecodeUploads(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(upload.EncodeUploads(generateUploads(seed)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if uploads, err := upload.DecodeUploads(data); err == nil {
			expectUploadsRoundTrip(t, uploads)
		}
	})
}
