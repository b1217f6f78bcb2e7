// Command slowdisk serves a disk image with a limit on its writes per second. run.sh uses it.
//
//	slowdisk IMAGE MOUNT_DIRECTORY WRITES_PER_SECOND
package main

import (
	"log"
	"os"
	"strconv"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: slowdisk IMAGE MOUNT_DIRECTORY WRITES_PER_SECOND")
	}
	writesPerSecond, err := strconv.Atoi(os.Args[3])
	if err != nil || writesPerSecond <= 0 {
		log.Fatalf("WRITES_PER_SECOND is %q, expected a positive integer", os.Args[3])
	}
	if err := serveImage(os.Args[1], os.Args[2], writesPerSecond); err != nil {
		log.Fatal(err)
	}
}
