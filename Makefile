export CGO_ENABLED = 0

.PHONY: build test lint demo

build:
	go build -trimpath -o bin/ ./cmd/...

test:
	go test -timeout 30m ./...

lint:
	test -z "$$(gofmt -l . | tee /dev/stderr)"
	go vet ./...
	golangci-lint run ./...

demo: build
	bin/bkv-bench demo
