package cli_test

import (
	"testing"

	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }
