package datadir

import (
	"os"

	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

// LeftFile exists in the data directory of a node that has left its network.
const LeftFile = "left"

// LeftNotice is the content of LeftFile.
const LeftNotice = `this node has left the network, and stays out unless it is started once with "fenwick node --rejoin"`

// MarkLeft durably records that the node has left.
func (d *Directory) MarkLeft() error {
	return textfile.Write(d.GetPath(LeftFile), []byte(LeftNotice+"\n"), 0o644)
}

// HasLeft reports whether MarkLeft was called, and ClearLeft not since.
func (d *Directory) HasLeft() bool {
	_, err := os.Stat(d.GetPath(LeftFile))
	return err == nil
}

// ClearLeft lets the node join again.
func (d *Directory) ClearLeft() error { return os.RemoveAll(d.GetPath(LeftFile)) }
