package sim

import (
	"path"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/logkeeper"
)

func TestUnreadableLogFileBlocksNoOtherFile(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "in a copy without a manifest", guardMemberCount, func(f *guardFixture) {
		const unreadableName, readableName = "0000000000-0000000000000007.log", "0000000001-0000000000000007.log"
		leaver, pruner, content := f.nearest[0], f.getFarthest(), []byte("content")
		directory := path.Join(logkeeper.Directory, pruner.certificate.Position.String()+"-"+pruner.certificate.Position.String())
		for _, name := range []string{logkeeper.Directory, directory} {
			requireSuccess(leaver.disk.fs.MakeDirectory(name))
			requireSuccess(leaver.disk.fs.SyncDirectory(path.Dir(name)))
		}
		for _, name := range []string{unreadableName, readableName} {
			requireSuccess(vfs.ReplaceFile(leaver.disk.fs, path.Join(directory, name), content))
		}
		f.restartAndSettle(leaver)
		leaver.disk.fs.SetBlockUnreadable(path.Join(directory, unreadableName), 0, true)
		f.askToLeave([]*member{leaver})
		f.requireDeparture(leaver, 3*time.Minute, true)
		keepers := f.listKeepers(pruner, readableName, content)
		f.require(len(keepers) == 2, "%v keep %s, expected 2 members", keepers, readableName)
	})
}
