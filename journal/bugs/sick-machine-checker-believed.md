# A checker's failure on a sick machine is believed

**How it showed.** A checker lacks a library before any seed has passed, or meets a disk that is full for a moment.

**Cause.** [A control](../machines-trouble.md) needs a seed that has passed, and sees the disk only afterwards.

**No fix yet.** A missing module ends Python with 1, as a violation does. To go by the checker's words would let a guest's text, which it may quote, void a true failure. To repeat every failed checker would cure the full disk, but not the library. Neither was built.

**Test.** `tests/known_bugs/operator/sick-machine-checker-believed` shows the first.

**Cost.** None.

**Found by:** the author of that control.
