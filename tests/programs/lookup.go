// As lookup.c, with Go's own resolver.
package main

import (
	"fmt"
	"net"
	"os"
	"strings"
)

func main() {
	for _, name := range os.Args[1:] {
		addresses, err := net.LookupHost(name)
		if failure, ok := err.(*net.DNSError); ok && failure.IsNotFound {
			fmt.Println("unknown")
		}
		for _, address := range addresses {
			names, _ := net.LookupAddr(address)
			fmt.Println(address, strings.TrimSuffix(names[0], "."))
		}
	}
}
