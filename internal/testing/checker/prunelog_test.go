package checker

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

type logCase struct {
	name    string
	alter   func(*testLog)
	isValid bool
	// isParsed marks a defect that readPruneLog lets through, because Judge reports it or no promise depends on it.
	isParsed bool
}

// alterIntent returns the change of a dishonest pruner, which signs an entry whose byte at offset is altered.
func alterIntent(offset int) func(*testLog) {
	return func(log *testLog) {
		intent := buildIntent(9, 0, 1, 2, 3, 4, 5)
		intent[offset] ^= 0x08
		log.appendAudit(intent)
	}
}

var logCases = []logCase{
	{name: "unaltered", alter: func(*testLog) {}, isValid: true},
	{name: "another audit", alter: func(log *testLog) { log.appendAudit(buildIntent(9, 0, 1, 2, 3, 4, 5)) }, isValid: true},
	{name: "no files", alter: func(log *testLog) { log.files = nil }, isValid: true},
	{name: "expired first file", alter: func(log *testLog) { log.files[0] = nil }, isValid: true},
	{name: "torn tail", alter: func(log *testLog) { log.files[1][4] = log.files[1][4][:70] }, isValid: true},
	{name: "zeroed last marker", alter: func(log *testLog) { chunk := log.files[1][4]; clear(chunk[len(chunk)-16:]) }, isValid: true},
	{name: "abandoned intent with 5 provers", isValid: true, alter: func(log *testLog) {
		log.appendEntry('I', buildIntent(9, 0, 1, 2, 3, 4))
		log.appendEntry('O', buildOutcome(4, 0))
	}},
	{name: "altered nonce", alter: alterIntent(5)},
	{name: "altered key", alter: alterIntent(keysOffset + 31)},
	{name: "altered digest", alter: alterIntent(keysOffset + 40)},
	{name: "altered position in the group", alter: alterIntent(groupOffset + 6*128 + 40)},
	{name: "altered proof signature", alter: alterIntent(proofsOffset + 9)},
	{name: "prover index 8", alter: alterIntent(proofsOffset)},
	{name: "altered key count", alter: alterIntent(43)},
	{name: "unused bit in a proof", alter: alterIntent(proofsOffset + proofSize - 1), isParsed: true},
	{name: "proof attributed to another member", alter: func(log *testLog) {
		intent := buildIntent(9, 0, 1, 2, 3, 4, 5)
		intent[proofsOffset] = 6
		log.appendAudit(intent)
	}},
	{name: "other admitted node in the group", alter: func(log *testLog) {
		intent := buildIntent(9, 0, 1, 2, 3, 4, 5)
		copy(intent[groupOffset+6*128:], testAuthority.issueCertificate(newTestSigner(50)))
		log.appendAudit(intent)
	}},
	{name: "5 provers", alter: func(log *testLog) { log.appendAudit(buildIntent(9, 0, 1, 2, 3, 4)) }, isParsed: true},
	{name: "duplicate prover", alter: func(log *testLog) { log.appendAudit(buildIntent(9, 0, 1, 2, 3, 4, 4)) }},
	{name: "reused nonce", alter: func(log *testLog) { log.appendAudit(buildIntent(1, 0, 1, 2, 3, 4, 5)) }, isParsed: true},
	{name: "another signer", alter: func(log *testLog) { log.signer = newTestSigner(1); log.appendEntry('S', nil) }},
	{name: "second outcome", alter: func(log *testLog) { log.appendEntry('O', buildOutcome(1, 0b010)) }},
	{name: "outcome of a header", alter: func(log *testLog) { log.appendEntry('O', buildOutcome(0, 1)) }},
	{name: "trailing byte in a body", alter: func(log *testLog) { log.appendEntry('O', append(buildOutcome(2, 1), 0)) }},
	{name: "unknown type", alter: func(log *testLog) { log.appendEntry('X', nil) }},
	{name: "wrong previous hash", alter: func(log *testLog) { log.previousHash[0]++; log.appendEntry('S', nil) }},
	{name: "entry after a seal", alter: func(log *testLog) { log.appendEntry('S', nil); log.appendEntry('O', buildOutcome(2, 1)) }},
	{name: "entry removed from the middle", alter: func(log *testLog) { log.files[1] = slices.Delete(log.files[1], 3, 4) }},
	{name: "seal removed", alter: func(log *testLog) { log.files[0] = log.files[0][:4] }},
	{name: "file removed from the middle", alter: func(log *testLog) { log.appendEntry('S', nil); log.startFile(5); log.files[1] = nil }},
	{name: "wrong deletion count", alter: func(log *testLog) { log.appendEntry('S', nil); log.startFile(4) }, isParsed: true},
	{name: "flipped bit in the last entry", alter: func(log *testLog) { log.files[1][4][30] ^= 1 }},
	{name: "flipped bit in the last marker", alter: func(log *testLog) { chunk := log.files[1][4]; chunk[len(chunk)-1] ^= 1 }},
	{name: "newer format version", alter: func(log *testLog) { log.files[1][0] = appendChecksum([]byte(logPreamble[:19] + "\x02")) }},
	{name: "empty file", alter: func(log *testLog) { log.files[1] = [][]byte{} }},
}

func TestReadPruneLog(t *testing.T) {
	authority := Hash(testAuthority.getPublicKey())
	audits := readPruneLog(buildLog().writeFiles(t), authority).Audits
	if len(audits) != 3 || audits[1].Deleted[0] != 0b101 || audits[2].Deleted != nil || len(audits[0].listProvers(2)) != 6 || audits[0].Pruner != testPruner.position {
		t.Errorf("audits = %+v, expected the three of buildLog", audits)
	}
	for _, testCase := range logCases {
		log := buildLog()
		testCase.alter(log)
		if err := readPruneLog(log.writeFiles(t), authority).Err; (err == nil) != (testCase.isValid || testCase.isParsed) {
			t.Errorf("%s: unexpected result %v", testCase.name, err)
		}
	}
}

func TestRingAssignmentIsSignedByTheIssuer(t *testing.T) {
	registrar, prefixes := newTestSigner(201), make([]byte, 8)
	party := certificate{publicKey: Hash(testPruner.getPublicKey()), position: testPruner.position, issuer: Hash(registrar.getPublicKey())}
	for isValid, signer := range map[bool]testSigner{true: registrar, false: testAuthority} {
		signature := signer.signParts([]byte(ringPrefixesDomain), testAuthority.getPublicKey(), party.publicKey[:], party.position[:], prefixes)
		parser := &logParser{authority: Hash(testAuthority.getPublicKey()), ringPrefixes: map[certificate][]byte{}}
		fields := &fieldReader{rest: slices.Concat([]byte{0, 0, byte(len(prefixes))}, signature, prefixes)}
		if err := parser.parseRingAssignments(fields, []certificate{party}); (err == nil) != isValid {
			t.Errorf("with the signer %s, parseRingAssignments() = %v, expected validity %t", signer.position, err, isValid)
		}
	}
}

// createNetworkFile returns the file of a network that has testAuthority as its authority, and no founders.
func createNetworkFile(t *testing.T) string {
	text := fmt.Appendf(nil, `{"version": 1, "authority": "%x", "hour": "1m0s"}`, testAuthority.getPublicKey())
	return writeTestFile(t, filepath.Join(t.TempDir(), "network.json"), text)
}

// TestVerifiersAgree gives logs that were written from the documentation to the product's verifier and to the Python one.
func TestVerifiersAgree(t *testing.T) {
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip(err)
	}
	binary, err := BuildProduct(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	networkPath := createNetworkFile(t)
	script := filepath.Join("..", "..", "..", "tools", "verify_prune_log.py")
	if _, err := os.ReadFile(script); err != nil { // reading the script makes the test cache depend on it
		t.Fatal(err)
	}
	checkBoth := func(t *testing.T, isValid bool, paths ...string) {
		for _, command := range [][]string{{binary, "prune-log", "verify"}, {python, script}} {
			output, err := exec.Command(command[0], slices.Concat(command[1:], []string{"--network", networkPath}, paths)...).CombinedOutput()
			if exit, isExit := errors.AsType[*exec.ExitError](err); isValid && err != nil || !isValid && (!isExit || exit.ExitCode() != 1 || bytes.Contains(output, []byte("Traceback"))) {
				t.Errorf("%s: error %v, expected validity %t: %s", command[1], err, isValid, output)
			}
		}
	}
	for _, testCase := range logCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			log := buildLog()
			testCase.alter(log)
			checkBoth(t, testCase.isValid, log.writeFiles(t))
		})
	}
	t.Run("directory without a log file", func(t *testing.T) {
		checkBoth(t, true, t.TempDir())
		checkBoth(t, false, filepath.Dir(networkPath))
	})
	t.Run("copies of one file", func(t *testing.T) {
		longer, forked := buildLog(), buildLog()
		longer.appendEntry('O', buildOutcome(2, 0b001))
		forked.appendEntry('O', buildOutcome(2, 0b010))
		checkBoth(t, true, buildLog().writeFiles(t), longer.writeFiles(t))
		checkBoth(t, false, forked.writeFiles(t), longer.writeFiles(t))
	})
}
