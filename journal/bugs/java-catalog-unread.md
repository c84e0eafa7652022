# Java's catalog wasn't read

**How it showed.** An `always` or a `reachable` of the Java SDK that never ran was unknown. With an archive in the catalog every sweep was undecided, right or wrong, and a `must_reach` that left the assertion out then passed. An EAR, or a link to an archive in a folder of the catalog, passed unasked.

**Cause.** The SDK declares nothing itself. Antithesis finds its calls in the class files.

**Fix.** `zip` opens archives to a depth of three, and `cafebabe` parses the classes that name the SDK's `Assert`. One pass over each method follows string constants on the operand stack.
The last constant before a call won't do: the details come after the message, and have strings of their own. A computed message, a method reference or a damaged file leaves the sweep undecided, as before.
Among 60,000 classes with a few random bytes, some made `cafebabe` panic, which is now caught and counts as damage.

**Test.** `tests/tests/java_catalog.rs`. The real SDK was built from its source, with its JNI wrapper: a right program passed with 3 of 3 assertions, and its twin failed for the two that it never reached. The published JAR was not tried.

**Found by:** not recorded.
