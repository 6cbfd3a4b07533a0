package denylist

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func createFile(t *testing.T, content string) *File {
	path := filepath.Join(t.TempDir(), "list.deny")
	must(0, os.WriteFile(path, []byte(content), 0o600))
	return must(OpenFile(path))
}

func TestLineWithholdsWhatItMayMean(t *testing.T) {
	const root = "/ipfs/" + cidV0 + "/"
	for _, testCase := range []struct {
		line, id, deniedPath, allowedPath string
		isValid                           bool
	}{
		{root + "Exhibit #4.txt", cidV0, "Exhibit #4.txt", "Exhibit #5.txt", true},
		{root + "Minutes 10:30.txt reason:court", cidV0, "Minutes 10:30.txt", "Minutes 10:31.txt", true},
		{root + "a  #b*", cidV0, "a  #bc", "a  #c", true},
		{root + " #a", cidV0, " #a", "a", true},
		{root + "annual report.pdf", cidV0, "annual report.pdf", "annual", false},
		{root + "100%.txt", cidV0, "100%.txt", "100", false},
		{root + "./a/../b", cidV0, "b", "a", true},
		{root + "a/.*", cidV0, "a/.b", "a/b", true},
		{cidV0 + " " + legacyCID, legacyCID, "", "a", false},
		{cidV0 + " " + legacyCID, cidV0, "", "a", false},
		{root + "a " + legacyRule, legacyCID, "", "a", false},
		{getKey(cidV0).String() + "  " + legacyCID, cidV0, "", "a", true},
		{root + "*\n!" + root + "annual report.pdf", cidV0, "annual", "", false},
	} {
		list, err := Parse(testCase.line)
		key := getKey(testCase.id)
		if (err == nil) != testCase.isValid || !list.IsDenied(key, testCase.deniedPath) || testCase.allowedPath != "" && list.IsDenied(key, testCase.allowedPath) {
			t.Errorf("Parse(%q) has the error %v, expected %+v", testCase.line, err, testCase)
		}
	}
}

func TestRulesCoverEveryCodecAndInlineBlocks(t *testing.T) {
	for _, codec := range []uint64{cid.Raw, cid.DagProtobuf, cid.DagCBOR, cid.DagJSON, plainJSONCodec, plainCBORCodec, cid.GitRaw} {
		id := cid.NewCidV1(codec, cid.MustParse(cidV1).Hash())
		list := must(Parse(fmt.Sprintf("//%x", sha256.Sum256([]byte(id.String()+"/")))))
		if !list.IsCIDDenied(id, "") || codec != cid.GitRaw && !list.IsDenied(getKey(cidV1), "") {
			t.Errorf("a legacy rule for codec %#x does not deny its block", codec)
		}
	}
	inline := cid.NewCidV1(cid.Raw, must(multihash.Sum([]byte("text"), multihash.IDENTITY, -1)))
	for _, rule := range []string{inline.String(), fmt.Sprintf("%x", sha256.Sum256([]byte("text"))), fmt.Sprintf("//%x", sha256.Sum256([]byte(inline.String()+"/")))} {
		if !must(Parse(rule)).IsCIDDenied(inline, "") {
			t.Errorf("the rule %s does not deny %s", rule, inline)
		}
	}
}

// The CIDs are those of IPIP-383.
func TestEmptyBlocksAreNeverDenied(t *testing.T) {
	for _, id := range []string{
		"QmUNLLsPACCz1vLxQVkXqqLX5R1X345qqfHbsf67hvA3Nn", "bafyaabakaieac", "bafkreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku", "bafkqaaa",
		"QmbFMke1KXqnYyBBWxB74N4c5SBnJMVAiMNRcGu6x1AwQH", "bafyreigbtj4x7ip5legnfznufuopl4sg4knzc2cof6duas4b3q2fy6swua",
		"baguqeeraiqjw7i2vwntyuekgvulpp2det2kpwt6cd7tx5ayqybqpmhfk76fa",
	} {
		if must(Parse(id)).IsCIDDenied(cid.MustParse(id), "") {
			t.Errorf("%s is denied", id)
		}
	}
}

func TestIsComplete(t *testing.T) {
	for writers, delay := range map[writerState]time.Duration{writersAbsent: completionDelay, writersUnknown: unverifiedCompletionDelay} {
		if isComplete(writers, delay-1) || !isComplete(writers, delay) || isComplete(writersPresent, 100*delay) {
			t.Errorf("isComplete(%d, age) does not change at %v, or ignores a writer", writers, delay)
		}
	}
}

func TestRewriteLiftsNoRule(t *testing.T) {
	file, now := createFile(t, cidV0+"\n"), time.Now()
	pathRule := "/ipfs/" + legacyCID + "/a\n"
	for index, content := range []string{cidV0 + "\n" + legacyRule + "\n" + pathRule, "", "# part\n", "!" + cidV0 + "\n"} {
		must(0, os.WriteFile(file.path, []byte(content), 0o600))
		now = now.Add(completionDelay)
		must(file.Reload(now))
		if !file.IsDenied(getKey(cidV0), "") || !file.IsDenied(getKey(legacyCID), "") || !file.IsDenied(getKey(legacyCID), "a") {
			t.Errorf("version %d has lifted a rule before it is complete", index)
		}
	}
	if must(file.Reload(now.Add(unverifiedCompletionDelay))); file.IsDenied(getKey(cidV0), "") || file.IsDenied(getKey(legacyCID), "a") {
		t.Error("the complete version has not lifted the rules")
	}
}

func TestEditWithSameSizeAndTimeIsLoaded(t *testing.T) {
	file := createFile(t, getKey(cidV0).String())
	must(file.Reload(time.Now().Add(completionDelay)))
	info := must(os.Stat(file.path))
	// The change time advances with the kernel's tick.
	for deadline := time.Now().Add(5 * time.Second); must(readVersion(file.path)) == file.version && time.Now().Before(deadline); {
		must(0, os.WriteFile(file.path, []byte(getKey(legacyCID).String()), 0o600))
		must(0, os.Chtimes(file.path, info.ModTime(), info.ModTime()))
	}
	if must(file.Reload(time.Now())); !file.IsDenied(getKey(legacyCID), "") {
		t.Error("an edit with the earlier size and modification time has no effect")
	}
	// The same for an edit within the resolution of the change time.
	must(0, os.WriteFile(file.path, []byte("/ipfs/"+legacyCID+"/a"), 0o600))
	file.version = must(readVersion(file.path))
	if must(file.Reload(time.Now().Add(completionDelay))); !file.IsDenied(getKey(legacyCID), "a") {
		t.Error("an edit with the earlier change time has no effect")
	}
}

func TestOversizedFileIsNotReadAgain(t *testing.T) {
	file, now := createFile(t, cidV0), time.Now()
	must(0, os.Truncate(file.path, textfile.MaxSize+1))
	_, _ = file.Reload(now)
	_, firstErr := file.Reload(now.Add(completionDelay))
	allocationCount := testing.AllocsPerRun(1, func() {
		if _, err := file.Reload(now.Add(time.Hour)); err == nil || !strings.Contains(err.Error(), "exceeds") {
			t.Errorf("Reload() = %v and earlier %v, expected the limit of the size", err, firstErr)
		}
	})
	if allocationCount > 10 || !file.IsDenied(getKey(cidV0), "") {
		t.Errorf("Reload() of an unchanged file made %v allocations, expected no read and the earlier rule", allocationCount)
	}
}

func TestRuleInTheHeaderIsAppliedAndReported(t *testing.T) {
	key := getKey(cidV0)
	list, err := Parse(key.String() + " reason: court order\nversion: 1\n---\n")
	if err == nil || !strings.Contains(err.Error(), "line 1") || !list.IsDenied(key, "") {
		t.Errorf("Parse returned %v and denies the key = %t, expected an error for line 1 and a denial", err, list.IsDenied(key, ""))
	}
}

func TestRemovedRuleEndsAlthoughTheFileIsInstalledRepeatedly(t *testing.T) {
	// At the short interval, the file looks like a download that keeps failing.
	for interval, expected := range map[time.Duration]bool{2 * completionDelay: false, completionDelay / 2: true} {
		key := getKey(cidV0)
		file, now := createFile(t, key.String()+"\n"), time.Now()
		must(0, os.WriteFile(file.path, nil, 0o600))
		for elapsed := time.Duration(0); elapsed <= unverifiedCompletionDelay+interval; elapsed += completionDelay / 2 {
			if elapsed%interval == 0 {
				file.version = fileVersion{} // This stands for another installation of the same content.
			}
			must(file.Reload(now.Add(elapsed)))
		}
		if file.IsDenied(key, "") != expected || !file.changedAt.Equal(now) {
			t.Errorf("with an installation every %v, the content changed after %v; expected 0s, and that the removed rule applies = %t", interval, file.changedAt.Sub(now), expected)
		}
	}
}
