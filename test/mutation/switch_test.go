package mutation

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// switchVariable names the environment variable that selects a mutation in a binary of a switchSet. Its default, 0, selects none.
const switchVariable = "FENWICK_MUTATION"

// switchPackage is relative to internal/, and exists only in the overlay.
const (
	switchPackage = "testing/mutationswitch"
	switchImport  = `; import "github.com/fenwick-commons/fenwick/internal/` + switchPackage + `"`
	switchSource  = `package mutationswitch; import ("os"; "strconv"); var Index, _ = strconv.Atoi(os.Getenv("` + switchVariable + `"))`
)

// switchSet compiles many mutations into one build, because a build for each would take longer than the detectors.
// Each mutated function is appended to its file under a new name, and the original calls it if the switch selects that mutation.
type switchSet struct {
	mutationCount int
	// insertions has the text to insert at each offset of each original file.
	insertions map[string]map[int]string
}

// sourceFile is a parsed Go file.
type sourceFile struct {
	*ast.File
	content string
}

func parseSource(t *testing.T, content string) sourceFile {
	t.Helper()
	file, err := parser.ParseFile(token.NewFileSet(), "", content, parser.SkipObjectResolution)
	requireSuccess(t, err)
	return sourceFile{file, content}
}

func (f sourceFile) getOffset(position token.Pos) int { return int(position - f.FileStart) }

func (f sourceFile) getText(start, end token.Pos) string {
	return f.content[f.getOffset(start):f.getOffset(end)]
}

func readSource(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return string(content)
}

// addMutation returns the index that selects mutatedFiles, which maps paths to contents.
// It adds nothing and returns 0 if they differ from the originals in more than the bodies of functions that buildCall supports.
func (s *switchSet) addMutation(t *testing.T, mutatedFiles map[string]string) int {
	t.Helper()
	index, added := s.mutationCount+1, map[string]map[int]string{}
	for path, content := range mutatedFiles {
		if added[path] = listInsertions(parseSource(t, readSource(t, path)), parseSource(t, content), index); len(added[path]) == 0 {
			return 0
		}
	}
	for path, insertions := range added {
		for offset, text := range s.insertions[path] {
			insertions[offset] = text + insertions[offset]
		}
	}
	if s.insertions == nil {
		s.insertions = map[string]map[int]string{}
	}
	maps.Copy(s.insertions, added)
	s.mutationCount = index
	return index
}

// listInsertions returns the text to insert at each offset of original, so that it behaves as mutated under index, or nil if there is none.
// Compiler errors and stack traces keep the line numbers of original.
func listInsertions(original, mutated sourceFile, index int) map[int]string {
	if len(original.Decls) != len(mutated.Decls) {
		return nil
	}
	insertions := map[int]string{}
	for declarationIndex, declaration := range original.Decls {
		mutatedDeclaration := mutated.Decls[declarationIndex]
		if original.getText(declaration.Pos(), declaration.End()) == mutated.getText(mutatedDeclaration.Pos(), mutatedDeclaration.End()) {
			continue
		}
		function, isFunction := declaration.(*ast.FuncDecl)
		mutatedFunction, isStillFunction := mutatedDeclaration.(*ast.FuncDecl)
		if !isFunction || !isStillFunction ||
			original.getText(function.Pos(), function.Type.End()) != mutated.getText(mutatedFunction.Pos(), mutatedFunction.Type.End()) {
			return nil
		}
		suffix := fmt.Sprintf("Mutation%d", index)
		copyText := mutated.getText(mutatedFunction.Pos(), mutatedFunction.Name.End()) + suffix + mutated.getText(mutatedFunction.Name.End(), mutatedFunction.End())
		call, isSupported := buildCall(function, suffix)
		if !isSupported || strings.Contains(copyText, "recover()") { // recover works only in the deferred function itself.
			return nil
		}
		insertions[original.getOffset(function.Body.Lbrace)+1] = fmt.Sprintf(" if mutationswitch.Index == %d { %s };", index, call)
		insertions[len(original.content)] += fmt.Sprintf("\n//line :%d:1\n%s\n", strings.Count(original.getText(original.FileStart, function.Pos()), "\n")+1, copyText)
	}
	return insertions
}

// buildCall returns statements that pass the arguments of function to its copy, whose name ends in suffix, and return the results.
// It does not support type parameters, and parameters or receivers without a name.
func buildCall(function *ast.FuncDecl, suffix string) (call string, isSupported bool) {
	fields := function.Type.Params.List
	if function.Recv != nil {
		fields = slices.Concat(function.Recv.List, fields)
	}
	var names []string
	for _, field := range fields {
		if len(field.Names) == 0 {
			return "", false
		}
		for _, name := range field.Names {
			names = append(names, name.Name)
		}
		if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
			names[len(names)-1] += "..."
		}
	}
	if function.Type.TypeParams != nil || slices.Contains(names, "_") || slices.Contains(names, "_...") {
		return "", false
	}
	if function.Recv != nil {
		call, names = names[0]+".", names[1:]
	}
	call += function.Name.Name + suffix + "(" + strings.Join(names, ", ") + ")"
	if function.Type.Results == nil {
		return call + "; return", true
	}
	return "return " + call, true
}

// renderFiles maps the path of each file that s changes or adds to its content.
func (s *switchSet) renderFiles(t *testing.T) map[string]string {
	t.Helper()
	files := map[string]string{getSourcePath(t, switchPackage+"/index.go"): switchSource}
	for path, insertions := range s.insertions {
		file := parseSource(t, readSource(t, path))
		content := file.content
		for _, offset := range slices.Backward(slices.Sorted(maps.Keys(insertions))) {
			content = content[:offset] + insertions[offset] + content[offset:]
		}
		importOffset := file.getOffset(file.Name.End())
		files[path] = content[:importOffset] + switchImport + content[importOffset:]
	}
	return files
}

func TestSwitchReplacesOnlyFunctionBodies(t *testing.T) {
	const original = `package example
const limit = 1
func (c *counter) add(a, b int, more ...int) (sum int) { return a + b }
func reset(c *counter) { c.sum = 2 }
func ignore(_ int) { print(3) }
func handlePanic() { print(recover(), 4) }
`
	path := filepath.Join(t.TempDir(), "example.go")
	requireSuccess(t, os.WriteFile(path, []byte(original), 0o600))
	var switches switchSet
	for _, testCase := range []struct {
		original, replacement string
		expectedIndex         int
	}{
		{"a + b", "a - b", 1},
		{"limit = 1", "limit = 0", 0},
		{"more ...int", "more []int", 0},
		{"print(3)", "", 0},
		{"4", "0", 0},
		{"c.sum = 2 }", "c.sum = 0 }\nvar added int", 0},
		{"c.sum = 2", "", 2},
		{"a + b", "a", 3},
	} {
		mutatedFiles := map[string]string{path: strings.Replace(original, testCase.original, testCase.replacement, 1)}
		if index := switches.addMutation(t, mutatedFiles); index != testCase.expectedIndex {
			t.Errorf("addMutation with %q for %q = %d, expected %d", testCase.replacement, testCase.original, index, testCase.expectedIndex)
		}
	}
	const expected = `package example` + switchImport + `
const limit = 1
func (c *counter) add(a, b int, more ...int) (sum int) { if mutationswitch.Index == 1 { return c.addMutation1(a, b, more...) };` +
		` if mutationswitch.Index == 3 { return c.addMutation3(a, b, more...) }; return a + b }
func reset(c *counter) { if mutationswitch.Index == 2 { resetMutation2(c); return }; c.sum = 2 }
func ignore(_ int) { print(3) }
func handlePanic() { print(recover(), 4) }

//line :3:1
func (c *counter) addMutation1(a, b int, more ...int) (sum int) { return a - b }

//line :4:1
func resetMutation2(c *counter) {  }

//line :3:1
func (c *counter) addMutation3(a, b int, more ...int) (sum int) { return a }
`
	if content := switches.renderFiles(t)[path]; content != expected {
		t.Errorf("renderFiles has:\n%s\nexpected:\n%s", content, expected)
	}
}
