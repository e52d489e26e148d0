#!/usr/bin/env bash
# Checks the product outside the checkout. A module fetches HEAD from a local git URL and builds the
# examples with it. The binary from the release archive runs a cluster for one of them.
set -euo pipefail

checkout=$(cd "$(dirname "$0")/.." && pwd)
module=$(go -C "$checkout" list -m)
directory=$(mktemp -d)
cluster_pid=

stop_cluster() {
	if [[ -n $cluster_pid ]]; then
		kill "$cluster_pid"
		wait "$cluster_pid"
		cluster_pid=
	fi
}

extract_archive() {
	local archive
	archive=$(VERSION=v0.0.0-check "$checkout/scripts/build-release.sh" .)
	sha256sum --check "$archive.sha256"
	tar -xzf "$archive" --strip-components=1
	test -f deploy/edgechase.service
	test -f CHANGELOG.md
	./edgechase version | grep '^edgechase v0.0.0-check '
}

build_outside_module() (
	git init --quiet --bare --initial-branch=main repository.git
	git -C repository.git fetch --quiet --update-shallow "$checkout" HEAD:main
	mkdir application
	cd application
	git -C "$checkout" archive HEAD:examples booking lockmanager | tar -x --exclude='booking/*_test.go'
	export GONOPROXY=$module GONOSUMDB=$module GIT_CONFIG_COUNT=1
	export GIT_CONFIG_KEY_0=url.file://$directory/repository.git.insteadOf GIT_CONFIG_VALUE_0=https://$module
	go mod init example.com/application
	go mod edit -require "$module@$(git -C ../repository.git rev-parse main)"
	go test -mod=mod ./lockmanager
	go build -mod=mod -o ../booking ./booking
)

run_cluster() {
	./edgechase cluster up --nodes 3 --shards 16 --tls --data-dir data >cluster.out &
	cluster_pid=$!
	until grep -qs '^ready' cluster.out; do
		kill -0 "$cluster_pid"
		sleep 0.1
	done
	./booking -config data/cluster.yaml
	stop_cluster
	./edgechase verify --data-dir data
}

trap 'stop_cluster; rm -rf "$directory"' EXIT
cd "$directory"
extract_archive
build_outside_module
run_cluster
