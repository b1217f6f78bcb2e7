# The columnar codec

## Problem

On real sensor data a server grew by 1.065 times git's thin packs, and on a slow link a push takes as long as its
bytes do. A prototype with an arithmetic coder reached 0.60, at 35 MB/s to encode and 70 to decode. The targets were 0.5,
100 MB/s including the verifying decode, and 250 MB/s.

Sizes below are geometric means of projected server growth over git's thin packs, unless they say otherwise.
`bkv-bench codec` reproduces the earlier 1.065 for zstd records.

## Result

| data | zstd records | prototype | this codec |
|---|---|---|---|
| all eight sets of new files | 1.065 | 0.602 | **0.453** |
| solar logger, held out: first measurement; final | 1.021 | 0.58 | 0.620; 0.593 |
| network analyzer, held out: first measurement; final | 1.031 | 0.42 | 0.419; 0.419 |
| ten other real sets, measured after the format was final | 1.071 | not measured | **0.436** (0.18 to 0.91) |

On the two held-out sets the codec is no better than the prototype: their columns are mostly noise. I looked at them after the
first measurement, so only that one is held out. The ten others are the last version of co2-daily, the two full battery-append
logs, and eight files of vega-datasets 3.2.1 chosen by name before measuring: annual-precip, co2-concentration, earthquakes,
seattle-weather-hourly-normals, sp500-2000, volcano, weather and windvectors. All ten are text. **No real binary array was held out.**

Pieces cut at arbitrary bytes take 0.69 of their zstd records at 2 KB, 0.43 at 37 KB and 0.37 at 256 KiB.

**The speed targets are missed,** also after [tuning](#tuning-for-speed). Before it, in MB per CPU second, at a load average of about 100 on 32 cores, over three runs of the eight sets:

| | encode | decode |
|---|---|---|
| zstd record (190 and 620 when the targets were set) | 139 to 145 | 487 to 509 |
| columnar | 49 to 53 | 178 to 181 |
| columnar, the ten other sets | 41 | 134 |
| columnar, 2 KB pieces | 27 to 29 | 120 to 131 |
| columnar, fastest of 60 passes over each set | 66 to 78 | 249 to 278 |

A writer also pays for the zstd record that it compares with. No idle machine was measured. The profile of encoding is flat: verification
28%, planning 32%, parsing 16%, Rice codes 5%. The cost is per number, so text with short numbers is slowest. Roughly 100 instructions to print
a number of 6 bytes limit this design to a few hundred MB/s.

Rejecting prose takes 1 µs. Random data takes 5 µs at 2 KB and 36 µs from 37 KB up. The Go source tree, which has many
digits, went through at 56 MB/s for a gain of 1.4%, before texts with more than one field for two tokens were rejected after parsing.

## Design

- **Rice codes, not an arithmetic coder.** Columns have 10 to 1,500 rows, too few to repay a table or to train many contexts.
  Transforms handle the distributions that Rice codes fit badly. The prototype is the measured alternative; I built no second one.
- **Fields with predicted successors, not a template.** The parser compares the expected literal instead of searching, and zstd sees each literal once.
- **One recursive sequence format** holds values, styles and structure, so the decoder has one small function for each method.
- **Plans are compared by sampled estimates,** and only the best is written.

## What each technique gains

Each was switched off alone, on the six tuning sets (0.444 with all), and on 25 derived sets (0.400 of zstd). These are
the ECG and IMU data filtered and rewritten as float arrays, `%e`, `%g`, JSON and so on.

| without | tuning | derived | largest effect |
|---|---|---|---|
| quantized grids | 0.549 | 0.443 | vibration 0.31 to 0.84; IMU 0.45 to 0.55 |
| blocks where the grid changes | 0.518 | 0.400 | vibration only, 0.31 to 0.79 |
| fitted predictors | 0.493 | 0.524 | antenna 0.34 to 0.43 |
| dictionaries | 0.469 | 0.426 | vibration 0.31 to 0.42 |
| significant-digit ranks | 0.464 | 0.409 | IMU 0.45 to 0.60 |
| sparse | 0.459 | 0.407 | GNSS 0.88 to 0.96 |
| matches | 0.458 | 0.403 | GNSS 0.88 to 1.01 |
| grouping | 0.451 | 0.409 | GNSS 0.88 to 0.96 |
| common divisor | 0.449 | 0.401 | battery and ECG, 3% each |
| an arbitrary grid for other floats | 0.443 | 0.412 | smooth float32, about 20%; it cost IMU 1% |

The mean depends on the vibration set: without blocks, which help only arrays that store one channel after the other, the eight sets would give about 0.51.

Smaller changes that were kept:

| change | gain |
|---|---|
| parameters in Elias codes, not zstd-compressed varints (with styles inherited, and entropy coding of all literals) | 0.520 to 0.511 |
| a key includes the previous row's | GNSS 0.94 to 0.87 |
| decimal commas | that derived set, 0.36 to 0.21 |
| identifiers stay literals | JSON with UUIDs, 1.00 to 0.71 |
| backward elimination instead of forward selection | 0.444 to 0.441 |
| Rice window of 8 instead of 16; escape at 8 instead of 12 | 0.3%; 0.2% |
| also planning ranks directly if corrections are large | solar 0.615 to 0.593 |
| printing short numbers from one register | decoding 200 to 228 MB/s (medians of five, on eight text sets, four of them among the ten others) |

## Dropped

| attempt | gain |
|---|---|
| dictionaries ordered by frequency | 0.4% |
| corrections ordered by magnitude | 0.2% (0.5% on the derived sets) |
| a grid's step taken from its farthest point | 0.2%, and a loss on the derived sets |
| predicting the exceptions of a sparse sequence | 0.1% |
| trying matches before sparse | 0.3% |
| three levels of residual transforms instead of two | 0.2% |
| four reference columns instead of three; two lagged instead of one | none |
| samples of 256 values; a higher zstd level for literals | 0.3%; 0.1% |
| limiting a code's contribution to the Rice sum to 32 steps instead of 12 | a loss of 0.5% |
| rejecting random data from a first sample of 24 words | 12 µs instead of 36, but float arrays were rejected too: 37 KB pieces 0.428 to 0.439 |

## Wrong guesses

- The period at which bits agree most is not the record size. A time axis of float64 repeats its low bits every 25 rows, and
  half of the vibration values fell back to zstd (0.69). Trying the period's divisors gave 0.30.
- An odd sample stride is not enough. A stride of 15 saw one of three interleaved sensors, and estimated 218 bytes for 2,456.
- I blamed forward selection when three dependent channels compressed worse after a cut. In fact the cut moves one channel to the next
  record, where no term reaches it. That remains.
- I first removed the short-number path as noise. It showed only on sets with short numbers, in runs made side by side.

## Memory

The limits on a frame bound one decoder, but a process has one for each core, and its pool retained their buffers. Six frames built to exhaust the
limits allocated 44 to 93 MiB each, and 32 goroutines that decoded them peaked at 2,352 MiB. An arena that grows by chunks instead of doubling, and fields of 16
bytes instead of 32, give 18 to 30 MiB. With a semaphore that admits three large coders, which are not pooled, the peak is 268 MiB, uncollected garbage included.

The cost: on 32 cores a coder is large from 4 MiB, which encoding a blob of 256 KiB usually exceeds, and an 8-bit array of about 70 KB. Only three of those are encoded at a time.

## Tuning for speed

Equal runs differed by a factor of 1.7 in time, at load averages of 30 to 110, so each change was measured in instructions per byte, with cachegrind.
These are geometric means over the six tuning sets. Each row adds one change to the row above, and encoding includes the verifying decode.

| change | encode | decode | size |
|---|---|---|---|
| before | 164.9 | 42.6 | |
| the memory limits; one token buffer for all columns | 164.3 | 43.6 | |
| Rice codes in pairs | 155.7 | 39.1 | |
| printing by column, with 8 digits on each side of the point in a register | 152.5 | 36.1 | |
| parsing 8 bytes at a time; no passes for the type and style of a uniform column | 142.5 | 36.1 | |
| loops for each radix; division by a modular inverse | 138.1 | 34.5 | |
| literals at zstd's fastest level: a new encoder allocates 0.4 MB instead of 1.4 | 137.7 | 34.4 | +0.4% |
| eliminating periods and layouts early | 133.5 | 34.5 | |
| literals and numbers in one buffer | 133.2 | 34.1 | |
| short loops in functions of their own, which ends register spills | 127.6 | 33.2 | |
| parameters in one access | 127.1 | 33.1 | |
| no predictor below 32 rows: a generated table of 2 KB takes 19% less | 126.4 | 33.0 | +0.05% |

The five rows from zstd to the parameters were measured with the early end of the match search below, and its gain is added back.

Old and new code alternated in one process, without the zstd record. These are the medians of 15 passes, in MB/s, in three runs at a load average of about 100:

| data | encode, before | after | decode, before | after |
|---|---|---|---|---|
| all eight sets | 34, 42, 37 | 44, 52, 44 | 143, 172, 156 | 174, 205, 192 |
| solar logger, never profiled | 23, 23, 24 | 31, 30, 26 | 97, 99, 103 | 104, 123, 121 |
| network analyzer, never profiled | 66, 61, 52 | 85, 74, 69 | 216, 197, 182 | 212, 182, 213 |
| generated tables of 37 KB | 62, 52, 51 | 68, 71, 63 | 136, 145, 133 | 211, 183, 168 |
| generated tables of 2 KB | 18, 14, 9 | 23, 17, 13 | 104, 65, 73 | 106, 95, 60 |

One run of `bkv-bench codec`, whose encoding includes the zstd record, gave 30 and 177 MB per CPU second before, and 38 and 236 after. Server growth over git's
went from 0.453 to 0.454. No idle machine was measured.

A short process pays for each page that it touches first. Importing 50 values of 37 KB on 32 cores took 14,747 page faults and 170 ms before, 11,922 and 149 ms with
the changes above, and 11,410 and 138 ms once the encoder verified in its own buffers (medians of 15). For 1,000 values the peak memory fell from 256 to 159 MiB.

| dropped | gain in encoding |
|---|---|
| ending the match search after a third of a sequence without matches | 0.6 to 1.2%, for up to 0.9% in size |
| reusing the previous row's token if its text is equal | 9% on one set, and a loss of 2% on three |
| samples of 48 values instead of 96 | not measured: a float array exceeded its size limit in the tests |

I expected the new parser and printer to halve their costs. They saved about a third and a tenth: bounds checks and spills around each call take as many instructions
as the digits do. The profile is still flat, so twice this speed would take assembly, or fewer transforms and larger frames.

On an otherwise idle virtual machine, whose host was overloaded, one run gave 55 MB/s to encode the eight sets and 190 to decode them.
With the zstd record, encoding reached 39.

## Fixed-width columns

The standard push holds random numbers of nine digits, whose entropy is 0.3397 of their text. A Rice code wastes half a bit on each.

| | standard push | the eight sets |
|---|---|---|
| Rice codes only | 0.3506 | 0.1081 |
| a fixed width wherever it beats a Rice code | 0.3470 | 0.1080 |
| also wherever it beats a predictor | **0.3440** | 0.1078 |

These are records over raw bytes. The standard push is now 1.3% above its entropy, of which rounding up to 30 bits explains 0.3%.
Real sensor data gains little: at most 1.4%, for the ECG set.

## One pool of zstd encoders

Half of the CPU time of a standard import went to page faults in zstd's hash tables. A shared `zstd.Encoder` uses the tables of all
cores in turn, and each columnar encoder had one more. Both now take an encoder from one pool. These are the medians of three runs
of 15 imports of 2 MB of JSON Lines, on 32 loaded cores:

| | page faults | CPU, ms | elapsed, ms |
|---|---|---|---|
| before | 10,800 | 191, 159, 168 | 142, 140, 144 |
| before, without the codec | 8,200 | 115, 117, 127 | 97, 107, 102 |
| **one pool** | 6,200 | 112, 111, 109 | **92, 102, 107** |
| one pool, without the codec | 4,000 | 56, 60, 57 | 55, 52, 54 |

So an import is as fast as it was before the codec, but the codec still costs time: 47 ms against 29 on the idle machine, where e58a721 took 72.
Tasks of 128 KiB instead of 512 use more cores, and so more encoders. They were slower: 77 ms there, and 91 against 70 under load.

## Checks

A second decoder, written in Python from the specification by the same author, decoded the first 16 golden frames, which use every method but the packed one. It
is not kept. The encoder's unverified frames decoded exactly for 240 MB of other files: both corpora, and Go's sources and programs.

A later review against the specification found no difference. The tuned decoder agreed with the first on 1.9 million fuzzed frames, and the tests pass
on amd64 and 386. None of 59,000 unverified frames, of real and spliced values up to 256 KiB, exceeded a limit or decoded wrongly.

## Not tried

- Times of day as one number, and dictionaries for strings. JSON with many strings stays near 0.9 of git.
- Numbers of 19 digits (`%.18e`), which reach only 0.93 of zstd.
- Prediction from the row above in a flat list that holds a grid.
- Skipping the zstd record when a frame is clearly smaller, which would give up the guarantee never to be larger.
