package checker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// requestTimeout exceeds the 30 s within which a gateway answers.
	requestTimeout = 35 * time.Second
	statusTimeout  = 3 * time.Second
	maxReplyBytes  = 2 << 30
)

// gateway is the HTTP endpoint of one node.
type gateway struct {
	position Hash
	url      string
}

// roster is the set of gateways that currently receive requests. It is safe for concurrent use.
type roster struct {
	mutex    sync.Mutex // protects gateways
	gateways []gateway
}

func (r *roster) addGateway(added gateway) {
	r.removeGateway(added.position)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.gateways = append(r.gateways, added)
}

func (r *roster) removeGateway(position Hash) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.gateways = slices.DeleteFunc(r.gateways, func(g gateway) bool { return g.position == position })
}

func (r *roster) listGateways() []gateway {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.gateways)
}

func (r *roster) drawGateway(random *rand.Rand) (gateway, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.gateways) == 0 {
		return gateway{}, false
	}
	return r.gateways[random.IntN(len(r.gateways))], true
}

// gatewayClient speaks the gateway's HTTP interface.
type gatewayClient struct {
	client *http.Client
	token  string
}

func newGatewayClient(token string) gatewayClient {
	transport := &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: 20 * time.Second, DisableCompression: true}
	return gatewayClient{client: &http.Client{Transport: transport, Timeout: requestTimeout}, token: token}
}

// sendRequest returns the status and the complete body of the reply. A positive offset asks for the bytes from there on.
func (c gatewayClient) sendRequest(ctx context.Context, method, url string, body []byte, offset int) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	if offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	response, err := c.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err != nil {
		return 0, nil, err
	}
	return response.StatusCode, reply, nil
}

// executeOperation sends the request that operation describes, with data as the body of a write, and fills in the reply.
func (c gatewayClient) executeOperation(ctx context.Context, target gateway, operation *Operation, data []byte) {
	url := target.url + "/v1/records"
	if operation.Method != http.MethodPost {
		url += "/" + operation.Key.Hex()
	}
	operation.Gateway, operation.Start = target.position, time.Now()
	status, reply, err := c.sendRequest(ctx, operation.Method, url, data, operation.Offset)
	operation.Status, operation.End = status, time.Now()
	switch {
	case err != nil:
	case !operation.isSuccess():
		operation.Error = strings.TrimSpace(string(reply[:min(len(reply), 600)]))
	case operation.isWrite():
		var result struct{ Replicas []Hash }
		err = json.Unmarshal(reply, &result)
		operation.Replicas = result.Replicas
	case operation.Method == http.MethodGet:
		operation.BodyHash = sha256.Sum256(reply)
	}
	if err != nil {
		operation.Error = err.Error()
	}
}

func (c gatewayClient) fetchDocument(ctx context.Context, url string) ([]byte, error) {
	status, reply, err := c.sendRequest(ctx, http.MethodGet, url, nil, 0)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("GET %s: status %d: %.200s", url, status, reply)
	}
	return reply, err
}

// nodeStatus is the part of a node's status that the checker reads. No verdict on a promise depends on a counter.
type nodeStatus struct {
	Position      Hash
	RingPositions []*Hash `json:"ring_positions"`
	Voting        bool
	Reason        string `json:"not_voting_reason"`
	Deferred      []KeyRange
	// A rewrite is running or due unless both are zero.
	PendingRewriteBytes int64 `json:"pending_rewrite_bytes"`
	UnreclaimedBytes    int64 `json:"unreclaimed_bytes"`

	FetchedBytes int64 `json:"fetched_bytes"`
}

func (c gatewayClient) fetchStatus(ctx context.Context, url string) (status nodeStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	reply, err := c.fetchDocument(ctx, url+"/v1/status")
	if err == nil {
		err = json.Unmarshal(reply, &status)
	}
	return status, err
}

// fetchMembers returns the members that have not departed.
func (c gatewayClient) fetchMembers(ctx context.Context, url string) (nodes []Node, err error) {
	var table struct {
		Members []struct {
			Node
			State string
		}
	}
	reply, err := c.fetchDocument(ctx, url+"/v1/members")
	if err == nil {
		err = json.Unmarshal(reply, &table)
	}
	for _, member := range table.Members {
		if member.State != "departed" && member.State != "revoked" {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes, err
}

func (c gatewayClient) fetchInventory(ctx context.Context, target gateway, source Source) (Inventory, error) {
	inventory := Inventory{Node: target.position, Source: source}
	inventory.Start = time.Now()
	reply, err := c.fetchDocument(ctx, target.url+"/v1/local/keys")
	inventory.End = time.Now()
	if err == nil {
		inventory.Keys, err = parseKeyList(reply)
	}
	return inventory, err
}
