package authority

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// A network of the target size loses 900,000 members a year, and a recovery must declare each of them lost.
func TestKnownBugOldNetworkCannotDeclareItsFormerMembersLost(t *testing.T) {
	const formerMemberCount = 900_000
	authority, members, _ := openForRecovery(t)
	measureNetworkFile := func() int {
		content, err := json.Marshal(authority.network)
		requireSuccess(t, err)
		return len(content)
	}
	sizeBefore := measureNetworkFile()
	_, err := authority.Revoke([]string{members[11].Position.String(), members[12].Position.String()}, identity.RevocationLost)
	requireSuccess(t, err)
	var symptom error
	if size := (measureNetworkFile() - sizeBefore) / 2 * formerMemberCount; size > textfile.MaxSize {
		symptom = fmt.Errorf("%d revocations need a network file of %d bytes, and the limit is %d", formerMemberCount, size, textfile.MaxSize)
	}
	knownbug.Expect(t, "K146", symptom)
}
