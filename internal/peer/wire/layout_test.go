package wire

import (
	"errors"
	"flag"
	"fmt"
	"go/importer"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
)

const (
	layoutsPath  = "testdata/layouts.txt"
	modulePrefix = "github.com/fenwick-commons/fenwick/"
)

var (
	shouldUpdate = flag.Bool("update", false, "write additions to "+layoutsPath)
	isUnreleased = flag.Bool("unreleased", false, "with -update, also accept other changes, which only an unreleased protocol may have")
)

// layoutLister describes types as lines, so that an addition to a protocol only adds lines.
type layoutLister struct {
	lines     []string
	isVisited map[any]bool
}

// visitPackage lists the array-encoded structs of imported and of its imports in the module.
func (l *layoutLister) visitPackage(imported *types.Package) {
	if l.isVisited[imported] || !strings.HasPrefix(imported.Path(), modulePrefix) {
		return
	}
	l.isVisited[imported] = true
	for _, name := range imported.Scope().Names() {
		object := imported.Scope().Lookup(name)
		fields, isStruct := object.Type().Underlying().(*types.Struct)
		isArrayEncoded := isStruct && fields.NumFields() > 0 && strings.Contains(fields.Tag(0), "toarray")
		if _, isType := object.(*types.TypeName); isType && (isArrayEncoded || imported.Name() == "wire" && object.Exported()) {
			l.visitType(object.Type())
		}
	}
	for _, other := range imported.Imports() {
		l.visitPackage(other)
	}
}

func formatType(described types.Type) string {
	return types.TypeString(described, (*types.Package).Name)
}

func (l *layoutLister) visitType(visited types.Type) {
	switch visited := types.Unalias(visited).(type) {
	case interface{ Elem() types.Type }:
		l.visitType(visited.Elem())
	case *types.Named:
		object := visited.Obj()
		if !l.isVisited[object] && object.Pkg() != nil && strings.HasPrefix(object.Pkg().Path(), modulePrefix) {
			l.isVisited[object] = true
			l.visitNamed(visited.Origin())
		}
	}
}

func (l *layoutLister) visitNamed(named *types.Named) {
	scope, name := named.Obj().Pkg().Scope(), named.Obj().Pkg().Name()+"."+named.Obj().Name()
	for _, constantName := range scope.Names() {
		if constant, ok := scope.Lookup(constantName).(*types.Const); ok && constant.Exported() && constant.Type() == named {
			l.lines = append(l.lines, fmt.Sprintf("%s %s = %s", name, constantName, constant.Val()))
		}
	}
	fields, isStruct := named.Underlying().(*types.Struct)
	if !isStruct {
		l.lines = append(l.lines, name+" is "+formatType(named.Underlying()))
		l.visitType(named.Underlying())
		return
	}
	for index := range fields.NumFields() {
		if field := fields.Field(index); field.Exported() {
			l.lines = append(l.lines, fmt.Sprintf("%s #%02d %s %s", name, index, field.Name(), formatType(field.Type())))
			l.visitType(field.Type())
		}
	}
}

func subtractLines(lines, others []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) })
}

// The file has each method, status and field. It does not describe the bytes of a MarshalBinary method.
func TestMessagesChangeOnlyByAddition(t *testing.T) {
	imported, err := importer.ForCompiler(token.NewFileSet(), "source", nil).Import(modulePrefix + "internal/peer/wire")
	if err != nil {
		t.Fatal(err)
	}
	lister := &layoutLister{isVisited: map[any]bool{}}
	lister.visitPackage(imported)
	actual := slices.DeleteFunc(slices.Sorted(slices.Values(lister.lines)), func(line string) bool {
		return strings.Contains(line, " MaxFeatureLevel = ") // Each release may raise it.
	})
	content, err := os.ReadFile(layoutsPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	expected := strings.FieldsFunc(string(content), func(character rune) bool { return character == '\n' })
	switch removed, added := subtractLines(expected, actual), subtractLines(actual, expected); {
	case len(removed) > 0 && (!*shouldUpdate || !*isUnreleased):
		t.Errorf("these parts of the protocol have changed; if no release has them, run this test with -update -unreleased:\n%s",
			strings.Join(removed, "\n"))
	case *shouldUpdate:
		if err := os.WriteFile(layoutsPath, []byte(strings.Join(actual, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	case len(added) > 0:
		t.Errorf("%s lacks these additions; run this test with -update:\n%s", layoutsPath, strings.Join(added, "\n"))
	}
}
