# Matching every reading of a stream

## The problem

Nothing says whether bytes are UTF-8, UTF-16 or UTF-32. One guess for each line [missed words](bugs/wide-text-misread.md), and a line that only looked wide hid the narrow report after it.

## The options

| | |
|---|---|
| Drop NULs | Hears only ASCII |
| Decode each narrow line in every way | `上` has the byte 0x0A, so the line is cut. `失敗` is `1YWe`, and only the NUL after its newline shows that it is wide |
| Run twelve decoders over each stream, one for each encoding and offset | Four steps for each byte of each stream that has a NUL |
| **Read backwards from each wide newline** | Chosen. A stream with no NUL pays one search |

Narrow lines are always kept. One that has a byte order mark or the high bytes of two letters is also decoded by itself, since a relay may have given it a narrow newline.

## What is still chosen

Shifted by one byte, wide ASCII is the same text in the other order. So several readings share a newline, and a trigger counts them once. A report, a history and `trace output` need one text for each line.
They get the reading that is wide from the line's first byte, by its mark or as the line before was; otherwise each different one. The cues of reports are ASCII, and so are in all of them.

## Wrong guesses

- A little-endian line could be taken as whole at its byte 0x0A. That cuts it at each `上`.
- A line could wait for the bytes after its newline. A big-endian sign of readiness would then wait for ever.
- Control characters would end a backward search soon. Random bytes are nearly all valid UTF-16, and [while binary files were searched](bugs/unprinted-report-passes.md), writing 200 MB of them took 12 s of CPU, against 0.25 s before. The search now stops at half of a surrogate pair, and that takes 0.45 s.
