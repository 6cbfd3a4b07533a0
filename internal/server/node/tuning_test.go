package node

import (
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
)

func TestReplicationOptionsShareOneTable(t *testing.T) {
	var tuning Tuning
	text := "[replication]\nwrite_path = \"forward\"\nstep_bytes = 7\n"
	if err := toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(&tuning); err != nil {
		t.Fatal(err)
	}
	if options := tuning.Replication; options.WritePath != coordinator.WritePathForward || options.StepBytes != 7 {
		t.Errorf("the options are %+v, expected those of %q", options, text)
	}
}
