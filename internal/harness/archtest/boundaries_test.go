package archtest

import (
	"go/ast"
	"go/token"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// deterministicPackages are the state machines, and the libraries that they call.
var deterministicPackages = []string{
	"./deadlock", "./deadlock/internal/acyclic",
	"./internal/base/codec", "./internal/engine/coordinator", "./internal/engine", "./internal/engine/locktable", "./internal/engine/escrow",
	"./internal/engine/admission", "./internal/engine/backbone", "./internal/engine/codel", "./internal/engine/credit", "./internal/engine/snapshot",
	"./internal/engine/loop", "./internal/base/model", "./internal/engine/replication", "./internal/engine/liveness", "./internal/engine/routing", "./internal/engine/shard",
	"./internal/engine/health", "./internal/engine/balancer", "./internal/engine/shard/stored", "./internal/storage", "./internal/storage/diskshare",
	"./internal/base/begincredit", "./internal/base/timers", "./internal/engine/wire", "./internal/engine/replication/raftnode",
	"./internal/engine/replication/retention", "./internal/engine/replication/replicacopy", "./internal/engine/replication/generation", "./internal/engine/recoveryplan", "./internal/engine/requestrecord", "./internal/engine/unary", "./internal/engine/waitstats",
	"./internal/engine/replication/rejoin", "./internal/engine/feed",
}

// deterministicReferences match the other imported names that deterministicPackages may use.
var deterministicReferences = []string{
	`(bytes|cmp|container/\w+|encoding/\w+|errors|iter|maps|math|math/bits|reflect|slices|strconv|strings|unicode(/utf8)?|unsafe)\.\w+`,
	`fmt\.(Append|Errorf|Sprint|Sscan)\w*`,
	`time\.(Duration|(Nano|Micro|Milli)second|Second|Minute|Hour)`,
	`math/rand/v2\.Rand`, `log/slog\.Logger`, `log\.New`, `crypto/sha256\.New`, `io\.Discard`, `golang.org/x/text/cases\.Fold`,
	`(go.etcd.io/raft|github.com/cespare/xxhash|./api)/.+`,
	`./internal/base/(bufferpool|seededbug|prefetch)\.\w+`, `./internal/storage/compression\.\w+`,
	`./internal/base/flatmap\.(Txn)?Map`, // Like that of a built-in map, its order is random.
}

// assertReferences checks that each imported name in files that starts with prefix matches one of allowedPatterns.
func assertReferences(t *testing.T, files []sourceFile, prefix string, allowedPatterns ...string) {
	t.Helper()
	allowed := regexp.MustCompile("^(" + strings.Join(allowedPatterns, "|") + ")$")
	for _, file := range files {
		for _, reference := range file.listReferences(file.syntax) {
			if strings.HasPrefix(reference, prefix) && !allowed.MatchString(reference) {
				t.Errorf("%s must not use %s", file.path, reference)
			}
		}
	}
}

// listTypesAndConstants returns those of packagePath, as "<import path>.<name>".
func listTypesAndConstants(t *testing.T, packagePath string) (references []string) {
	for _, file := range parsePackages(t, packagePath) {
		file.trimToAPI()
		ast.Inspect(file.syntax, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.GenDecl:
				return node.Tok != token.VAR
			case *ast.TypeSpec:
				references = append(references, packagePath+"."+node.Name.Name)
			case *ast.ValueSpec:
				for _, name := range node.Names {
					references = append(references, packagePath+"."+name.Name)
				}
			}
			return true
		})
	}
	return references
}

func TestStateMachinesUseNoIOClockOrGlobalRandomness(t *testing.T) {
	allowedPatterns := slices.Concat(deterministicReferences,
		listTypesAndConstants(t, "./internal/base/config"), listTypesAndConstants(t, "./internal/storage/eventlog"),
		listTypesAndConstants(t, "./internal/base/memorybudget"), listTypesAndConstants(t, "./internal/base/clusterversion"))
	for _, packagePath := range deterministicPackages {
		allowedPatterns = append(allowedPatterns, packagePath+`\.\w+`)
	}
	assertReferences(t, parsePackages(t, deterministicPackages...), "", allowedPatterns...)
}

func TestStateMachinesUseNoGoroutinesOrChannels(t *testing.T) {
	for _, file := range parsePackages(t, deterministicPackages...) {
		for node := range ast.Preorder(file.syntax) {
			switch node.(type) {
			case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
				t.Errorf("%s must not contain %T", file.path, node)
			}
		}
	}
}

func TestVerifySharesOnlyFormatsWithTheStore(t *testing.T) {
	allowedPackages := []string{
		"./internal/verify", "./internal/base/codec", "./internal/base/config", "./internal/storage/eventlog", "./internal/base/model",
		"./internal/storage/diskio", "./internal/storage/diskshare", "./internal/storage/compression", // the event log writer's access to the disk
	}
	dependencies := slices.Concat(listDependencies(t, "./internal/verify"), listDependencies(t, "./internal/verify/proof"))
	for _, dependency := range dependencies {
		if strings.HasPrefix(dependency, "./internal/verify/") {
			allowedPackages = append(allowedPackages, dependency)
		}
	}
	assert.Subset(t, slices.Concat(allowedPackages, listDependencies(t, "./deadlock")), dependencies)
	assertReferences(t, parsePackages(t, allowedPackages...), "./deadlock",
		`./deadlock\.((Attempt|Node|Shard|Txn|Wait)ID|Timestamp|Mode|Shared|Exclusive|Increment|Certificate(Edge|ID)?|ParseCertificateID)`)
}

func TestPublicPackagesDoNotDependOnTheServer(t *testing.T) {
	detectorPackages := []string{
		"./deadlock", "./deadlock/internal/acyclic",
		"./internal/base/codec", "./internal/base/flatmap", "./internal/base/prefetch", "./internal/base/seededbug", "./internal/base/timers",
	}
	assert.Subset(t, detectorPackages, listDependencies(t, "./deadlock"))
	clientPackages := []string{
		"./client", "./api/edgechase/v1", "./internal/base/bufferpool", "./internal/base/failover",
		"./internal/base/config", "./internal/base/model", "./internal/base/pki", "./internal/base/dial", "./internal/base/rpcbatch", "./internal/base/wakeup",
		"./internal/base/restoreplan", "./internal/base/begincredit",
	}
	assert.Subset(t, slices.Concat(clientPackages, detectorPackages), listDependencies(t, "./client"))
}

func TestAuditAndExamplesUseOnlyPublicPackages(t *testing.T) {
	assertReferences(t, parsePackages(t, "./tools/audit", "./examples/booking"), "./", `./client\.\w+`)
	assertReferences(t, parsePackages(t, "./examples/lockmanager"), "./", `./deadlock\.\w+`)
}

func TestPublicAPIsExposeNoInternalNames(t *testing.T) {
	for packagePath, allowedPatterns := range map[string][]string{
		"./api/edgechase/v1":      nil,
		"./client":                nil,
		"./deadlock":              {`./internal/base/codec\.Codec`}, // in the Code methods, which no host needs
		"./deadlock/deadlocktest": nil,
	} {
		files := parsePackages(t, packagePath)
		for _, file := range files {
			file.trimToAPI()
		}
		assertReferences(t, files, "./internal/", allowedPatterns...)
	}
}
