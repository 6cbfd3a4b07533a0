package cluster_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
)

func checkStatus(t *testing.T, url string, expected int) error {
	request, err := http.NewRequestWithContext(createContext(t), http.MethodGet, url, nil)
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != expected {
		return fmt.Errorf("GET %s: status %d with %.200q, expected %d", url, response.StatusCode, body, expected)
	}
	return nil
}

// startNginx returns the URL of an nginx with default settings in front of gateway.
func startNginx(t *testing.T, gateway string) string {
	return startNginxWithLocation(t, fmt.Sprintf("location /archive/ { proxy_pass %s/; }", gateway))
}

// startNginxWithLocation returns the URL of /archive, for which location is the configuration.
func startNginxWithLocation(t *testing.T, location string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	requireNoError(t, listener.Close())
	directory, address := t.TempDir(), listener.Addr().String()
	config := fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
		http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
			server { listen %s; %s } }`, address, location)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(config), 0o600))
	command := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	command.Stderr = t.Output()
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	url := "http://" + address + "/archive"
	waitUntil(t, func() error { return checkStatus(t, url+"/healthz", http.StatusOK) })
	return url
}

// A tunnel between the proxy and the gateway turns the reset of an aborted response into an ordinary close.
func TestDocumentedProxyReportsATruncatedResponse(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
	tunnel := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.WriteString(w, "prefix"); r.URL.Path == "/index" {
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		}
	}))
	defer tunnel.Close()
	guide, err := os.ReadFile("../../docs/public-gateway.md")
	requireNoError(t, err)
	location := regexp.MustCompile("(?s)```nginx\n(.*?)```").FindStringSubmatch(string(guide))[1]
	url := startNginxWithLocation(t, strings.Replace(location, "http://127.0.0.1:7480", tunnel.URL, 1))
	request, err := http.NewRequestWithContext(createContext(t), http.MethodGet, url+"/index", nil)
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	if err == nil {
		defer response.Body.Close()
		_, err = io.ReadAll(response.Body)
	}
	if err == nil {
		t.Errorf("a truncated response passed as complete, with status %d", response.StatusCode)
	}
}

func TestPublicGateway(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, groupSize, "1h")
	nodes, networkPath := cluster.listNodes(), filepath.Join(cluster.directory, "network.json")
	gateway, dataDirectory := nodes[0].Gateway, nodes[0].DataDirectory
	writeRules := cluster.enableDenylist(nodes[0])
	firstPath, firstContent := writeRandomFile(t, "first", 6000)
	secondPath, _ := writeRandomFile(t, "second", 5000)
	key := client.ComputeKey(firstContent)

	if version, err := exec.Command("nginx", "-v").CombinedOutput(); err == nil {
		gateway = startNginx(t, gateway)
		var minor int
		// Later versions use HTTP/1.1, and send nothing that a client on loopback would not.
		if _, err := fmt.Sscanf(string(version), "nginx version: nginx/1.%d", &minor); err == nil && minor < 29 {
			requireFailure(t, "through a proxy", "put", "--gateway", gateway, firstPath)
		}
	}
	token := runCommand(t, "token", "create", "--data-dir", dataDirectory, "clerk", "--quota", "10kB")
	requireFailure(t, "HTTP 401", "put", "--gateway", gateway, firstPath)
	runCommand(t, "put", "--gateway", gateway, "--token", token, firstPath)
	cluster.restartNode(nodes[0])
	requireFailure(t, `"clerk" has used 6000 bytes`, "put", "--gateway", gateway, "--token", token, secondPath)
	requireNoError(t, checkContains(runCommand(t, "token", "list", "--data-dir", dataDirectory, "--json"), `"used_bytes": 6000`))
	accessLog, err := os.ReadFile(filepath.Join(dataDirectory, "access.log"))
	requireNoError(t, err)
	requireNoError(t, checkContains(string(accessLog), `"token":"clerk"`, key.String()))

	// Receipts and checks need only 5 holders.
	cluster.runDevnet("kill", nodes[5].Name)
	cluster.runDevnet("pause", nodes[6].Name)
	requireFailure(t, "ambiguous", "token", "update", "--data-dir", dataDirectory, "clerk", "--quota", "0")
	runCommand(t, "token", "update", "--data-dir", dataDirectory, "clerk", "--quota", "unlimited")
	for _, name := range []string{"put", "import"} {
		receiptPath := filepath.Join(t.TempDir(), "receipt")
		runCommand(t, name, "--gateway", gateway, "--token", token, "--receipt", receiptPath, filepath.Dir(secondPath))
		output := runCommand(t, "receipt", "verify", "--network", networkPath, receiptPath, "--file", secondPath)
		requireNoError(t, checkContains(output, "on 5 holders"))
		requireFailure(t, "does not cover", "receipt", "verify", "--network", networkPath, receiptPath, "--file", firstPath)
	}
	_, err = connectClient(t, nodes[1]).Put(createContext(t), firstContent)
	requireNoError(t, err)
	receipt, err := connectClient(t, nodes[1]).GetReceipt(createContext(t), key)
	requireNoError(t, err)
	networkFile, err := os.ReadFile(networkPath)
	requireNoError(t, err)
	_, err = client.VerifyReceipt(networkFile, receipt)
	requireNoError(t, err)
	incomplete := receipt
	incomplete.Root = "bafybeiczsscdsbs7ffqz55asqdf3smv6klcw3gofszvwlyarci47bgf354"
	if _, err := client.VerifyReceipt(networkFile, incomplete); !errors.Is(err, client.ErrInvalidReceipt) {
		t.Errorf("VerifyReceipt() = %v for a tree without its blocks, expected %v", err, client.ErrInvalidReceipt)
	}
	receipt.Records[0].Size++
	if _, err := client.VerifyReceipt(networkFile, receipt); !errors.Is(err, client.ErrInvalidReceipt) {
		t.Errorf("VerifyReceipt() = %v for an altered size, expected %v", err, client.ErrInvalidReceipt)
	}
	manifestPath := filepath.Join(t.TempDir(), "manifest")
	requireNoError(t, os.WriteFile(manifestPath, []byte(strings.Repeat(key.String()+"\n", 40)), 0o600))
	requireNoError(t, checkContains(runCommand(t, "check", "--gateway", gateway, manifestPath), "ok      5/7"))

	writeRules(key.String())
	waitUntil(t, func() error { return checkStatus(t, gateway+"/v1/records/"+key.String(), 451) })
	requireFailure(t, "HTTP 451", "put", "--gateway", gateway, "--token", token, firstPath)
	requireFailure(t, "HTTP 451", "restore", "--gateway", gateway, manifestPath, "-o", t.TempDir())
	requireNoError(t, checkStatus(t, nodes[1].Gateway+"/v1/records/"+key.String(), http.StatusOK))
	writeRules("")
	waitUntil(t, func() error { return checkStatus(t, gateway+"/v1/records/"+key.String(), http.StatusOK) })

	runCommand(t, "token", "revoke", "--data-dir", dataDirectory, "clerk")
	requireFailure(t, "revoked token", "put", "--gateway", gateway, "--token", token, secondPath)
	requireFailure(t, "HTTP 401", "put", "--gateway", nodes[0].Gateway, "--force", secondPath)
}
