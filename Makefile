# Each target installs what it is missing: Debian packages with apt, Rust programs into .tools/.

export PATH := $(CURDIR)/.tools/bin:$(PATH)

BUILD_PACKAGES := build-essential protobuf-compiler
MOUNT_PACKAGES := fuse3 mount util-linux
DEMO_PACKAGES  := $(MOUNT_PACKAGES) linux-source-6.1 xz-utils
CHECK_PACKAGES := $(MOUNT_PACKAGES) e2fsprogs iproute2 libfaketime
TEST_PACKAGES  := $(CHECK_PACKAGES) bubblewrap ccache acl attr curl git libacl1-dev libcap2-bin pkg-config prometheus python3 rsync sqlite3 xz-utils zstd
# Debian's conflicts with those from elsewhere.
TEST_PACKAGES  += $(if $(shell command -v npm),,npm)
LINT_TOOLS     := cargo-deny@0.22.3 cargo-machete@0.9.1
TEST_RUNNER    := cargo-nextest@0.9.143
TEST_TOOLS     := $(TEST_RUNNER) fsx@0.3.2 pjdfstest@0.2.2
PREFIX         ?= /usr/local

.PHONY: build demo check test test-programs test-docs test-upgrade planted-bugs lint test-tools install package

# Only this package, so that no test's features can reach the program.
build:
	@scripts/install-packages $(BUILD_PACKAGES) $(CHECK_PACKAGES)
	cargo build --locked --release --package deputy

demo: build
	@scripts/install-packages $(DEMO_PACKAGES)
	@scripts/demo target/release/deputy

# The cores, the simulator and the transcripts. They need no mount, no store and no root.
check:
	@scripts/install-packages $(BUILD_PACKAGES)
	@scripts/install-tools $(TEST_RUNNER)
	cargo fmt --all --check
	cargo nextest run --locked --workspace --profile quick

test:
	@scripts/test-in-stages

test-programs:
	@scripts/install-packages $(BUILD_PACKAGES)
	cargo test --locked --workspace --no-run

test-docs: test-programs
	cargo test --locked --workspace --doc

# Built apart, so that target/release/deputy never has the bugs in it.
planted-bugs:
	@scripts/install-packages $(BUILD_PACKAGES) $(CHECK_PACKAGES)
	cargo build --locked --release --package deputy --features deputy-proto/probes --target-dir target/planted
	@scripts/planted-bugs target/planted/release/deputy

# The second build is made apart, so that target/release/deputy never has the tests' format.
test-upgrade: build
	cargo build --locked --release --package deputy --features next-format --target-dir target/next-format
	scripts/in-memory scripts/test-upgrade target/release/deputy target/next-format/release/deputy 3
	scripts/in-memory scripts/test-upgrade target/release/deputy target/next-format/release/deputy 6

test-tools:
	@scripts/install-packages $(BUILD_PACKAGES) $(TEST_PACKAGES)
	@scripts/install-tools $(TEST_TOOLS)
	@scripts/install-garage

# In a build directory of its own, so that it need not wait for the tests to be built.
lint:
	@scripts/install-packages $(BUILD_PACKAGES) python3
	@scripts/install-tools $(LINT_TOOLS)
	@cargo fmt --version >/dev/null 2>&1 && cargo clippy --version >/dev/null 2>&1 || rustup component add rustfmt clippy
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets --target-dir target/lint -- -D warnings
	cargo-machete crates testing
	scripts/check-dependencies
	scripts/check-module-cycles
	scripts/check-known-issues
	scripts/check-links
	docs=$$(mktemp -d) && scripts/install-docs $$docs && scripts/check-links $$docs && rm -r $$docs
	scripts/check-python
	cargo deny --locked check licenses
	@! cargo tree --locked --package deputy --edges normal --format '{p} {f}' | grep -E '^[^/]*deputy-proto .*\) .*(probes|next-format)' \
		|| { echo 'The program would be built with a feature that is only for tests.'; exit 1; }

install: build
	scripts/install-files target/release/deputy "$(DESTDIR)" $(PREFIX)
	deploy/spare-updatedb $(DESTDIR)/etc/updatedb.conf

package: build
	scripts/package target/release/deputy target/package
