# An indenting logger's errors were taken for frames

**How it showed.** Two different errors of a server that indents each line, as Consul does, both got the signature of its banner.

**Cause.** Every indented line counted as a frame of a stack.

**Fix.** An indented line is a detail only if it begins as a frame does, or stands beneath a frame or an error of the same writer.
To go by the time between lines was rejected: a stall inside a stack would make a frame the signature in some seeds. To ask for a timestamp or a level would miss loggers that have neither.

**Test.** `unlisted::an_indented_line_is_heard_unless_it_is_a_part_of_a_stack_or_of_an_error`.

**Cost.** An indented logger whose service has printed an unindented error in the same second is still filed under that error.

**Found by** a trial as a new user.
