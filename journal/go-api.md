# The Go API: values, errors and result types

A review found that a program could read values only one key at a time, could not tell a mistyped revision from an absent
key, and could not see the fields of several results in `go doc`. Programs written for release 0.2 had to keep compiling.

## Reading values

`Scan` yields each value as an `io.Reader`. A `[]byte` would be simpler to use, but one value above `MaxGetSize` would end
the scan. It shares the batching of `export`. A value above 512 KiB is streamed through an `io.Pipe`, which costs a copy.
An `iter.Pull` over the chunks would avoid the goroutine, but would not permit a `Close` concurrent with a `Read`; it was not built.

The figures are from `go test -bench 'LargeRepository|LargeValue' -cpu 4 -count 3 .` on an AMD EPYC whose 32 cores had a load
average of 65 to 85, so compare only within a row.

| input | new call | existing call |
|---|---|---|
| all of 1 million values of 100 bytes | `Scan`: 2.2, 2.5, 2.8 s | `List` and `Get`: 63, 59, 60 s. `ExportJSONLines`: 3.0, 2.9, 2.5 s |
| one of them | `OpenValue`: 92, 85, 134 µs. `Scan`: 166, 159, 158 µs | `Get`: 105, 113, 104 µs |
| one value of 512 MiB | `OpenValue`: 1,547, 1,534, 1,543 MB/s | `CopyValue`: 2,065, 2,002, 1,693 MB/s |
| the same, in an earlier run | 897, 503, 327 MB/s | 1,386, 1,048, 1,332 MB/s |

The benchmark of `List` and `Get` was removed afterwards, because of its duration.

## Errors

`ErrKeyNotFound`, `ErrRevisionNotFound` and `ErrExists` wrap the class that their cases had, so existing checks and exit codes
are unchanged. `ErrPermission` is `fs.ErrPermission`. It could not be the transport's `ErrRejected`, which also covers a wrong host
key, unsafe storage and a newer format, so both are exported.

## Result types

Five structs were aliases of internal types, and are now defined in the root package. That repeats their fields. Struct conversions
make the compiler reject any difference, except for the outer fields of `ServerStatus`, which are copied by name.
`PartialError` stays an alias, because internal packages create it and `errors.As` compares types. Its comment lists its fields.
`Hash` and the three string types have no fields.

`apidiff` against 0.2 reports 32 incompatible changes. All are aliases whose internal target has moved, which no program outside
the module can name. To confirm that, a generated file of about 500 declarations assigned each exported constant, variable, function,
method and field of 0.2 to a variable of its 0.2 type, and used each comparable type as a map key. It compiles against 0.3.

## Maintenance

A variadic option on `Maintain` would have kept the name, but would break interfaces and function values that use its signature.
So `PerformMaintenance` is a new method, and the three earlier ones are deprecated wrappers. `RemoteOptions.StartUpkeep` stays a
callback, since it configures transfers and not one call.
