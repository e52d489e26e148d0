package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// getCreationRequestPath returns the file that exists until the shards of a new directory are created.
func (c *Cluster) getCreationRequestPath() string {
	return filepath.Join(c.Directory, "creation.pending")
}

// RequestCreation makes the next wait for readiness create the shards. Open calls it for a directory without cluster.yaml.
func (c *Cluster) RequestCreation() error {
	return os.WriteFile(c.getCreationRequestPath(), nil, 0o600)
}

// continueCreation returns nil unless a requested creation is incomplete.
func (c *Cluster) continueCreation(ctx context.Context, client *admin.Client) error {
	if _, err := os.Stat(c.getCreationRequestPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	switch missingCount, err := client.CreateMissingShards(ctx); {
	case err != nil:
		return err
	case missingCount > 0:
		time.Sleep(client.ScalePollInterval(0))
		return fmt.Errorf("%d shards are being created", missingCount)
	}
	return errors.Join(os.RemoveAll(c.getCreationRequestPath()), diskio.SyncPath(c.Directory))
}
