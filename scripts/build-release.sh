#!/usr/bin/env bash
# Builds a release archive with a static binary, and its SHA-256 file. Prints the archive's path.
# The profile from scripts/record-release-profile.sh guides the compiler, which adds about six minutes of CPU time to a first build.
#
# Usage: scripts/build-release.sh [OUTPUT_DIRECTORY]   (default: dist in the checkout)
#
# Environment:
#   VERSION        the release name (default: from git describe)
#   GOOS, GOARCH   the target (default: this machine)
set -euo pipefail

checkout=$(cd "$(dirname "$0")/.." && pwd)
output_directory=$(realpath -m "${1:-$checkout/dist}")
cd "$checkout"
version=${VERSION:-$(git describe --tags --match 'v*' --always --dirty)}
name=edgechase-$version-$(go env GOOS)-$(go env GOARCH)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

CGO_ENABLED=0 go build -trimpath -pgo=cmd/edgechase/release.pgo -ldflags "-w -X $(go list -m)/internal/base/version.release=$version" \
	-o "$staging_directory/$name/edgechase" ./cmd/edgechase
git ls-files -z LICENSE README.md CHANGELOG.md deploy docs 'api/*.proto' | xargs -0 cp --parents -t "$staging_directory/$name"

mkdir -p "$output_directory"
cd "$output_directory"
tar -czf "$name.tar.gz" --owner=0 --group=0 --sort=name -C "$staging_directory" "$name"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
