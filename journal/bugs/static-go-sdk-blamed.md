# The Go SDK failed every program that was built without cgo

**How it showed.** With `CGO_ENABLED=0`, a correct program failed the assertion "Go application under test compiled with CGO enabled".

**Cause.** The SDK asserts that itself, since Antithesis's fuzzer needs cgo. Tidelock hears all assertions through the file, and needs none.

**Fix.** That one assertion is passed over.

**Test.** `what_the_go_sdk_asserts_of_its_own_build_fails_nothing` in `tests/tests/antithesis.rs`.

**Found by** an independent test of verdicts, by a model that hadn't written the code.
