package rpc

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"testing"
)

func TestMethodsAreDistinct(t *testing.T) {
	source, err := os.ReadFile("methods.go")
	if err != nil {
		t.Fatal(err)
	}
	source = fmt.Appendf(source, "type Method uint16; const NewConnection, Public, Bulk Method = %d, %d, %d",
		NewConnection, Public, Bulk)
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, "methods.go", source, 0)
	if err != nil {
		t.Fatal(err)
	}
	table, err := new(types.Config).Check("rpc", fileSet, []*ast.File{file}, nil)
	if err != nil {
		t.Fatal(err)
	}
	namesByValue := map[string]string{}
	for _, name := range table.Scope().Names() {
		if method, isConstant := table.Scope().Lookup(name).(*types.Const); isConstant {
			if other, isUsed := namesByValue[method.Val().String()]; isUsed {
				t.Errorf("%s and %s have the same value", name, other)
			}
			namesByValue[method.Val().String()] = name
		}
	}
}

func TestSecondHandlerOfAMethodPanics(t *testing.T) {
	registrations := map[string]func(Server){
		"call":    func(s Server) { s.Handle(MethodRead, func(Request) ([][]byte, error) { return nil, nil }) },
		"inline":  func(s Server) { s.HandleInline(MethodRead, func(Request, Responder) Starter { return nil }) },
		"message": func(s Server) { s.HandleMessage(MethodRead, func(Request) {}) },
	}
	for firstName, registerFirst := range registrations {
		for secondName, registerSecond := range registrations {
			t.Run(firstName+", "+secondName, func(t *testing.T) {
				var server dispatcher
				registerFirst(&server)
				defer func() {
					if recover() == nil {
						t.Error("the second registration did not panic")
					}
				}()
				registerSecond(&server)
			})
		}
	}
}
