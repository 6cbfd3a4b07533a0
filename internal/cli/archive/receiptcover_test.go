package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestReceiptOfATreeWithAFileThatEqualsADirectoryBlock(t *testing.T) {
	f := newFixture(t)
	must(0, os.MkdirAll("root/empty", 0o755))
	writeFile("root/later/block", "\x0a\x02\x08\x01")
	must(0, CreateReceipt(t.Context(), f.gateway, f.resetConsole(), f.importPath(t, "root", ImportOptions{}), ReceiptOptions{Path: "receipt"}))
	f.expectVerification(t, "receipt", true, "root equals the tree", "root")
}

func TestEveryKindOfRootGetsAReceipt(t *testing.T) {
	f := newFixture(t)
	storeBlock := func(codec uint64, data string) cid.Cid {
		f.node.Store([]byte(data), 7)
		return must(cid.V1Builder{Codec: codec, MhType: multihash.SHA2_256}.Sum([]byte(data)))
	}
	first, second := storeBlock(cid.Raw, "first"), storeBlock(cid.Raw, "second")
	linked := storeBlock(cid.DagJSON, fmt.Sprintf(`[{"/":%q}]`, first))
	inline := must(cid.V1Builder{Codec: cid.DagJSON, MhType: multihash.IDENTITY}.Sum(fmt.Appendf(nil, `{"/":%q}`, second)))
	must(0, CreateReceipt(t.Context(), f.gateway, f.resetConsole(), linked.String(), ReceiptOptions{Path: "linked"}))
	f.expectVerification(t, "linked", true, "all 2 blocks")

	must(0, DepositWithReceipt(t.Context(), f.gateway, f.resetConsole(), ReceiptOptions{Path: "several"}, func(console Console) error {
		_, err := fmt.Fprintf(console.ResultCopy, "%s\nbafkqaaa\n%s\n", linked, inline)
		return err
	}))
	f.expectVerification(t, "several", true, inline.String()+"  6 bytes  all 1 blocks")
	var document receipt.Document
	must(0, json.Unmarshal(must(os.ReadFile("several")), &document))
	document.Records = append(document.Records[:1], document.Records[2:]...)
	writeFile("edited", string(must(json.Marshal(document))))
	f.expectVerification(t, "edited", false, second.String()+" has no signatures")
}

func TestReceiptWithoutANotaryIsReportedAsSuch(t *testing.T) {
	f := newFixture(t)
	f.node.LacksNotary = true
	writeFile("manifest", f.node.Store([]byte("saved"), 7).String()+"\n")
	err := CreateReceipt(t.Context(), f.gateway, f.resetConsole(), "manifest", ReceiptOptions{Path: "receipt"})
	if entries := must(os.ReadDir(".")); !errors.Is(err, client.ErrReceiptNotNotarized) || len(entries) != 1 {
		t.Errorf("CreateReceipt() = %v and left %v, expected %v and only the manifest", err, entries, client.ErrReceiptNotNotarized)
	}
	must(0, CreateReceipt(t.Context(), f.gateway, f.resetConsole(), "manifest", ReceiptOptions{Path: "receipt", AllowsUnnotarized: true}))
	f.expectVerification(t, "receipt", false, "signatures are valid, but no notary")
	must(0, VerifyReceipt(t.Context(), f.resetConsole(), "receipt", VerifyReceiptOptions{Network: fakenode.Network, AllowsUnnotarized: true}))
	expectContains(t, f.stdout.String(), "not notarized, dated")
}
