package devnet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/operator"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const trustSettingName = "trust_local_users"

var trustSettingPattern = regexp.MustCompile(`(?m)^\s*` + trustSettingName + `\s*=`)

// addTrustSetting lets every local user write to a node that an earlier release has configured without the setting.
func (c *Cluster) addTrustSetting(node *entry) error {
	if node.HasTrustSetting {
		return nil
	}
	path := c.getPath(node.Name, datadir.ConfigFile)
	content, err := os.ReadFile(path)
	if err != nil || trustSettingPattern.Match(content) {
		return nil //nolint:nilerr // The node reports a configuration that it cannot read.
	}
	// The file grows within its block, so that a node with a full disk starts too.
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	updated := bytes.Replace(content, []byte("[gateway]\n"), []byte("[gateway]\n"+trustSettingName+" = true\n"), 1)
	// Only the end can need a new block, so a failure there leaves the earlier content whole.
	if _, err = file.WriteAt(updated[len(content):], int64(len(content))); err != nil {
		return errors.Join(err, file.Truncate(int64(len(content))), file.Close())
	}
	_, err = file.WriteAt(updated, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// newAdminClient returns a client with the administration token of the node name, which must be running.
func (c *Cluster) newAdminClient(name string) (*client.Client, error) {
	if _, state := c.inspectProcess(name); state != ProcessRunning {
		return nil, fmt.Errorf("%s is %s, expected a running node", name, state)
	}
	return operator.NewAdminClient(c.getPath(name))
}
