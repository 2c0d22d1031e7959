// Package command has the parser and the commands that every platform's executable has.
package command

import (
	"context"
	"os"
	"os/signal"
	"reflect"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

// The environment variables of the credential.
const (
	AccessKeyVariable = "STRIPESEAL_ACCESS_KEY"
	SecretKeyVariable = "STRIPESEAL_SECRET_KEY"
)

// RunCommandLine runs the command of grammar that the arguments select. Its Run method may take a context.Context,
// which is canceled by the first SIGINT or SIGTERM.
func RunCommandLine(grammar any) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal has its default effect.
	context.AfterFunc(ctx, stop)
	command := kong.Parse(grammar,
		kong.Name("stripeseal"),
		kong.Description("A distributed store for small image tiles, with low write amplification."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		durationMapper, kong.TypeMapper(reflect.TypeFor[int](), decimalMapper), kong.TypeMapper(reflect.TypeFor[int64](), decimalMapper),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	// The parser replaces invalid bytes, so the command would act on another key or path.
	for _, argument := range os.Args[1:] {
		if !utf8.ValidString(argument) {
			command.Fatalf("the argument %q is not valid UTF-8", argument)
		}
	}
	command.FatalIfErrorf(command.Run())
}
