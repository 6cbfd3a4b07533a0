//go:build linux

package nat

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

func TestVolunteerJoinsFromBehindAHomeRouter(t *testing.T) {
	network := newTopology(t)
	var founders []*wholeNode
	for index := 1; index <= 7; index++ {
		founders = append(founders, &wholeNode{host: network.addPublicHost(index), index: index})
	}
	foundNetwork(network, founders)
	waitUntilServing(network, founders, 0)
	registrar, directory := founders[0], filepath.Dir(founders[0].dataDirectory)
	var certificate identity.Certificate
	if err := textfile.ReadJSON(registrar.dataDirectory+".json", &certificate); err != nil {
		t.Fatal(err)
	}
	registrar.runCommand(network, registrar.host, "network", "delegate", "--role", "registrar", certificate.PublicKey.String(),
		"--authority-dir", filepath.Join(directory, "authority"), "--gateway", defaultGatewayURL)
	code := registrar.runCommand(network, registrar.host, "invite", "--data-dir", registrar.dataDirectory)

	homes, _ := addWholeHomes(network, 1)
	volunteer := homes[0]
	volunteer.dataDirectory = filepath.Join(directory, fmt.Sprint(volunteer.index))
	volunteer.printLogOnFailure(network)
	volunteer.runCommand(network, volunteer.host, "join", code, "--data-dir", volunteer.dataDirectory, "--capacity", nodeCapacity)
	volunteer.start()
	waitUntilServing(network, append(homes, founders...), 0)
	if registrar.countAddresses("/p2p-circuit") == 0 {
		t.Error("the volunteer advertises no relay, so the router has not kept it from being dialed")
	}
	position := volunteer.getStatus().Position
	waitUntil(t, "the volunteer gives a founder a receipt", func() bool {
		var result api.WriteResult
		reply := founders[1].writeRecord()
		return reply.StatusCode == http.StatusCreated && json.Unmarshal(reply.Body, &result) == nil && slices.Contains(result.Replicas, position)
	})
}
