package client_test

import (
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	modulePath = "github.com/picoleta/ostraka"
	// codecMethod encodes an ID for the wire and the disk. Applications cannot call it, because they cannot create its argument.
	codecMethod = "Code"
)

// runGo returns the standard output of the go command.
func runGo(t *testing.T, directory string, arguments ...string) string {
	var errorOutput strings.Builder
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir, command.Stderr = directory, &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "go %s: %s", strings.Join(arguments, " "), errorOutput.String())
	return strings.TrimSpace(string(output))
}

// Another module cannot import an internal package. Records of the control plane are therefore aliased, and no other type may appear.
func TestAPIExposesOnlyTypesThatAnotherModuleCanName(t *testing.T) {
	t.Parallel()
	exportFile := runGo(t, ".", "list", "-export", "-f", "{{.Export}}")
	openExportFile := func(string) (io.ReadCloser, error) { return os.Open(exportFile) }
	public, err := importer.ForCompiler(token.NewFileSet(), "gc", openExportFile).Import(modulePath + "/client")
	require.NoError(t, err)

	exposed, hasAlias := exposedTypes{}, map[types.Type]bool{}
	for _, name := range public.Scope().Names() {
		object := public.Scope().Lookup(name)
		if !object.Exported() {
			continue
		}
		exposed.addType(object.Type(), name)
		if _, isType := object.(*types.TypeName); isType {
			hasAlias[types.Unalias(object.Type())] = true
		}
	}
	require.Contains(t, exposed, public.Scope().Lookup("File").Type())
	for named, path := range exposed {
		assert.True(t, hasAlias[named], "%s exposes %s", path, named)
		assert.NotContains(t, named.Obj().Pkg().Path(), "/internal/engine", "%s exposes the engine", path)
	}
}

// exposedTypes maps each of this module's types that the API reaches to one path of names that reaches it.
type exposedTypes map[*types.Named]string

// addType adds root and the types of its elements, parameters, results, exported fields and exported methods.
func (e exposedTypes) addType(root types.Type, path string) {
	switch root := types.Unalias(root).(type) {
	case *types.Named:
		e.addNamedType(root, path)
	case *types.Map:
		e.addType(root.Key(), path)
		e.addType(root.Elem(), path)
	case interface{ Elem() types.Type }:
		e.addType(root.Elem(), path)
	case *types.Signature:
		e.addType(root.Params(), path)
		e.addType(root.Results(), path)
	case *types.Tuple:
		for variable := range root.Variables() {
			e.addType(variable.Type(), path)
		}
	case *types.Interface:
		for method := range root.Methods() {
			e.addType(method.Type(), path+"."+method.Name())
		}
	case *types.Struct:
		for field := range root.Fields() {
			if field.Embedded() {
				// An embedded struct needs no name, because its fields are promoted.
				e.addType(field.Type().Underlying(), path)
			} else if field.Exported() {
				e.addType(field.Type(), path+"."+field.Name())
			}
		}
	}
}

func (e exposedTypes) addNamedType(named *types.Named, path string) {
	for argument := range named.TypeArgs().Types() {
		e.addType(argument, path)
	}
	origin := named.Obj().Pkg()
	if origin == nil || !strings.HasPrefix(origin.Path(), modulePath) || e[named] != "" {
		return
	}
	e[named] = path
	e.addType(named.Underlying(), path)
	for selection := range types.NewMethodSet(types.NewPointer(named)).Methods() {
		if method := selection.Obj(); method.Exported() && method.Name() != codecMethod {
			e.addType(method.Type(), path+"."+method.Name())
		}
	}
}
