export CGO_ENABLED = 0

VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
LDFLAGS = -X github.com/cuvela/bkv/internal/version.release=$(VERSION)
EXE := $(shell go env GOEXE)
PLATFORMS ?= linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64

PACKAGES ?= ./...
PASSES ?= default

SEEDS ?= 0:10000
WORKERS ?= $(shell getconf _NPROCESSORS_ONLN)
# A selection of Go packages or tests omits the tests of the Python package.
PYTHON_TESTS = $(if $(TESTFLAGS)$(filter-out ./...,$(PACKAGES)),,yes)

.PHONY: build install dist test simulate lint demo

# Linux caches the linker's output in small pages, and a copy in large ones. The copy starts about
# 1 ms sooner (journal/process-start.md).
build:
	go build -trimpath -o bin/ ./cmd/...
	cp bin/bkv$(EXE) bin/bkv.copy && mv bin/bkv.copy bin/bkv$(EXE)

install:
	go install -trimpath -ldflags '$(LDFLAGS)' ./cmd/bkv ./cmd/bkv-fileserver

# Writes one archive for each of PLATFORMS, and their checksums, to dist/.
dist:
	rm -rf dist
	set -e; for platform in $(PLATFORMS); do \
		name=bkv-$(VERSION)-$$platform; \
		GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -trimpath -o dist/$$name/ \
			-ldflags '-s -w $(LDFLAGS)' ./cmd/bkv ./cmd/bkv-fileserver; \
		cp -R $(wildcard README.md CHANGELOG.md CONTRIBUTING.md LICENSE) docs deploy examples journal python dist/$$name/; \
		tar -C dist -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && $(if $(shell command -v sha256sum),sha256sum,shasum -a 256) *.tar.gz > SHA256SUMS

# Runs the tests of PACKAGES in each of PASSES, such as default,race (CONTRIBUTING.md).
test:
	@command -v sshd >/dev/null || test -x /usr/sbin/sshd || test "$$BKV_TEST_REQUIRE_SSHD" = 1 || \
		echo "sshd is not installed, so the SFTP tests will be skipped. Install openssh-server to run them."
	$(if $(PYTHON_TESTS),python/test.sh)
	@go run ./internal/testrunner -passes '$(PASSES)' $(TESTFLAGS) $(PACKAGES)

# Runs the simulation's seeds from FIRST up to END, given as SEEDS=FIRST:END (docs/simulation.md).
simulate:
	go test -count 1 -run '^TestBuildSimulator$$' ./internal/sim -output '$(CURDIR)/bin/bkv-simulation$(EXE)'
	bin/bkv-simulation$(EXE) -test.run '^TestSchedules$$' -test.v -test.timeout 0 -seeds $(SEEDS) -workers $(WORKERS)

lint:
	test -z "$$(gofmt -l . | tee /dev/stderr)"
	go vet ./...
	golangci-lint run ./...
	promtool test rules deploy/bkv-alerts_test.yml

demo: build
	bin/bkv-bench demo
