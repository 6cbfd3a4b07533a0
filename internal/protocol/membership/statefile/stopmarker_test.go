package statefile

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestStopMarkerOutlastsOnlyAChangeOfOwnerOrMode(t *testing.T) {
	const backUp, start = "cp -Rp node backup && ", "rm node/membership/stopped && "
	for _, testCase := range []struct {
		name, script string
		expected     bool
	}{
		{"untouched", "true", true},
		{"chown", "chown -R $(id -u) node && chmod -R go-rwx node", true},
		{"copy", backUp + "rm -r node && cp -Rp backup node", false},
		{"backup by hard links", "cp -Rl node backup", false},
		{"files linked back", "cp -al node backup && rm node/first-start && " + start + "cp -al backup/. node", false},
		{"files moved back", "mv node/first-start node/membership/stopped . && mv first-start node && mv stopped node/membership", false},
		{"restore of hard links", "cp -Rl node backup && rm -r node && mv backup node", false},
		{"restore in place", backUp + start + "cp -Rp backup/. node", false},
		{"overwritten sealed file", "cat node/first-start > copy && cat copy > node/first-start && touch node/first-start", false},
		{"replaced sealed file", backUp + "mv backup/first-start node", false},
		{"earlier format", "cut -d ' ' -f 1,2 node/membership/stopped > copy && mv copy node/membership/stopped", true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			openNode := func() *vfs.OS {
				fileSystem, err := vfs.NewOS("node")
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { fileSystem.Close() })
				return fileSystem
			}
			if err := errors.Join(os.Mkdir("node", 0o700), CreateFirstStartFile(openNode(), nil, identity.DeriveKey(identity.Seed{1}))); err != nil {
				t.Fatal(err)
			}
			if _, err := openNode().ReadOrigin(FirstStartFile); errors.Is(err, errors.ErrUnsupported) {
				t.Skip(err)
			}
			time.Sleep(20 * time.Millisecond) // Timestamps advance with the kernel's tick.
			if output, err := exec.Command("sh", "-c", testCase.script).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			fileSystem := openNode()
			marker, err := (&File{fs: fileSystem, Name: Directory + "/" + StopMarkerName}).ReadStopMarker()
			if err != nil {
				t.Fatal(err)
			}
			if actual := marker.IsValidFor(&File{fs: fileSystem, Name: FirstStartFile}); actual != testCase.expected {
				t.Errorf("IsValidFor() = %t, expected %t", actual, testCase.expected)
			}
		})
	}
}

func TestStartVoidsTheHardLinksOfAStopMarker(t *testing.T) {
	t.Chdir(t.TempDir())
	fileSystem, err := vfs.NewOS(".")
	if err != nil {
		t.Fatal(err)
	}
	defer fileSystem.Close()
	if err := errors.Join(CreateFirstStartFile(fileSystem, nil, identity.DeriveKey(identity.Seed{1})), os.Link(stopMarkerPath, "backup")); err != nil {
		t.Fatal(err)
	}
	if _, err := fileSystem.ReadOrigin(FirstStartFile); errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	account, err := quota.Open(fileSystem, 1<<24)
	if err != nil {
		t.Fatal(err)
	}
	file := New(fileSystem, account, StopMarkerName)
	if _, err := file.ReadStopMarker(); errors.Join(err, file.RemoveStopMarker(), os.Rename("backup", stopMarkerPath)) != nil {
		t.Fatal("cannot remove and restore the marker")
	}
	if marker, err := file.ReadStopMarker(); marker != nil || err != nil {
		t.Errorf("ReadStopMarker() = %+v, %v, expected no marker", marker, err)
	}
}

// stickyFS is a sticky directory in which another user owns foreignName.
type stickyFS struct {
	vfs.FS
	foreignName string
}

func (s stickyFS) Remove(name string) error {
	if name == s.foreignName {
		return fs.ErrPermission
	}
	return s.FS.Remove(name)
}

func (s stickyFS) Rename(oldName, newName string) error {
	if newName == s.foreignName {
		return fs.ErrPermission
	}
	return s.FS.Rename(oldName, newName)
}

func TestBootMarkerWorksBesideThatOfAnotherUser(t *testing.T) {
	memory, key := memfs.New(1), identity.PublicKey{1}
	ofRoot := NewBootMarker(memory, key)
	ofUser, ofOtherNode := NewBootMarker(stickyFS{memory, ofRoot.name}, key), NewBootMarker(memory, identity.PublicKey{2})
	ofRoot.create("first")
	otherStamp := ofOtherNode.create("other")
	for _, suffix := range []string{"second", "third"} {
		if expected := ofUser.create(suffix); expected == "" || !slices.Equal(ofUser.Remove(), []string{expected}) {
			t.Errorf("the user's start did not remove exactly its own marker %q", expected)
		}
	}
	ofUser.create("fourth")
	ofRoot.Remove()
	if stamps := ofUser.Remove(); len(stamps) > 0 || !slices.Equal(ofOtherNode.Remove(), []string{otherStamp}) {
		t.Errorf("a start as root has left the user's markers %q, or removed that of another node", stamps)
	}
}
