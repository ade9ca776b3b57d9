package cli

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

const variablePrefix = "TIDEWATER_"

// serviceLink matches the variables that Kubernetes sets for a service whose name starts with tidewater.
var serviceLink = regexp.MustCompile(`^\w*_(SERVICE_HOST|SERVICE_PORT\w*|PORT_\d+_\w+)=|^\w*_PORT=\w+://`)

// checkEnvironment fails for a variable with the program's prefix that no command reads, since a
// misspelt one would leave its setting at the default. It returns those that only other commands read.
func checkEnvironment(parsed *kong.Context) (unread []string, _ error) {
	known, own := variablesOf(parsed.Model.Node), variablesOf(parsed.Selected())
	var unknown []string
	for _, entry := range os.Environ() {
		name, _, _ := strings.Cut(entry, "=")
		switch {
		case !strings.HasPrefix(name, variablePrefix) || slices.Contains(own, name) || serviceLink.MatchString(entry):
		case slices.Contains(known, name):
			unread = append(unread, name)
		default:
			unknown = append(unknown, name)
		}
	}
	if unknown != nil {
		return nil, fmt.Errorf("unknown setting in the environment: %s; correct or unset it", strings.Join(unknown, ", "))
	}
	return unread, nil
}

func variablesOf(command *kong.Node) (names []string) {
	for _, flag := range command.Flags {
		names = append(names, flag.Envs...)
	}
	for _, child := range command.Children {
		names = append(names, variablesOf(child)...)
	}
	return names
}
