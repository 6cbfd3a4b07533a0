package devnet

import (
	"bytes"
	"debug/buildinfo"
	"errors"
	"fmt"
	"os"
	"regexp"
	"sync"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/operator"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const trustSettingName = "trust_local_users"

var (
	trustSettingPattern = regexp.MustCompile(`(?m)^\s*` + trustSettingName + `\s*=`)
	// trustSupportByBinary maps a path to a func() bool.
	trustSupportByBinary sync.Map
)

// supportsTrustSetting reports whether a node that binary runs accepts gateway.trust_local_users. A release without it rejects it,
// and lets every local user write. A script may have side effects, so it is not asked, and is taken to run a release with it.
func supportsTrustSetting(binary string) bool {
	isSupported, _ := trustSupportByBinary.LoadOrStore(binary, sync.OnceValue(func() bool {
		content, _ := os.ReadFile(binary) // The empty path is this executable.
		_, err := buildinfo.Read(bytes.NewReader(content))
		return err != nil || bytes.Contains(content, []byte(trustSettingName))
	}))
	return isSupported.(func() bool)() //nolint:errcheck // The map has no other type.
}

// addTrustSetting lets every local user write to a node that an earlier release has configured without the setting.
func (c *Cluster) addTrustSetting(node *entry) error {
	if node.HasTrustSetting || !supportsTrustSetting(node.Binary) {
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

// newAdminClient returns a client with the administration token of the node name, which may be of a release that gives no proof of it.
// The node's process must run, and so has its gateway's port.
func (c *Cluster) newAdminClient(name string) (*client.Client, error) {
	if _, state := c.inspectProcess(name); state != ProcessRunning {
		return nil, fmt.Errorf("%s is %s, expected a running node", name, state)
	}
	gatewayURL, err := operator.ReadGatewayURL(c.getPath(name))
	if err != nil {
		return nil, err
	}
	token, err := datadir.ReadAdminToken(c.getPath(name))
	if err != nil {
		return nil, err
	}
	return client.New(gatewayURL.String(), client.WithToken(token))
}
