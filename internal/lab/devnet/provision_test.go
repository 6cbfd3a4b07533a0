package devnet

import (
	"runtime"
	"strings"
	"testing"
)

func TestConfigForAnotherBinaryOmitsTrustLocalUsers(t *testing.T) {
	for binary, expected := range map[string]bool{"": true, "/releases/fenwick": runtime.GOOS != "linux"} {
		var node entry
		node.Binary, node.Host, node.PeerPort, node.CapacityBytes = binary, "127.0.0.1", 7420, DefaultCapacityBytes
		content, err := (&manifest{LocalHost: node.Host}).buildConfig(&node).Format("")
		if actual := strings.Contains(string(content), "\ntrust_local_users"); err != nil || actual != expected {
			t.Errorf("binary %q: trust_local_users is present: %t, expected %t; error %v", binary, actual, expected, err)
		}
	}
}
